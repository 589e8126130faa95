# The rerun of a script stopped at a query that the first run passed

**Found by:** an independent model tester (`v4_clients/sql_rerun_stops_at_earlier_query`).

**How it showed:** A script queries a table and then renames it. Every rerun with the same `--producer-id` failed at that query.

**Cause:** `StatementRunner` repeats each query against the schema that later statements have changed.

**Fix:** It skips, with a note, a query that no longer fits the schema if the script's later changes, up to the producer's last, are committed under their batch numbers. The first version compared only batch numbers, and [lost rows](sql-continues-after-failed-query.md).

**Test:** `UserCommandsTest.rerunOfScriptPassesQueryOfRenamedTable`.
