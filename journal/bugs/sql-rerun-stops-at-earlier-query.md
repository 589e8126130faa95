# The rerun of a script stops at a query that the first run passed (open)

**Found by:** an independent model tester.

**How it showed:** A script queries a table and then renames it. Every rerun with the same `--producer-id` fails at that query.

**Cause:** `StatementRunner` repeats each query against the schema that later statements have changed.

**Attempts:** None yet. It could continue after a failed query whose batch number is below the producer's last.

**Test:** `@ExpectedFailure`: `UserCommandsTest.rerunOfScriptPassesQueryOfRenamedTable`.
