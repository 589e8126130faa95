# An ingest counts as the repeat of one into a replaced table

**Found by:** an independent model tester (`v4_clients/ingest_is_taken_for_repeat_of_replaced_table`).

**How it showed:** A full refresh with unchanged rows, sent to a node that had missed the swap of its table, succeeded and stored nothing.

**Cause:** That of [ingest-into-replaced-table-is-dropped.md](ingest-into-replaced-table-is-dropped.md), which a second tester found separately.

**Fix:** The same, also for ingest streams and `load`.

**Cost:** The same.

**Test:** `EntryPointTest`, the ingests that are sent twice.
