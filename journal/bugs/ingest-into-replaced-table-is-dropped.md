# An ingest into a table that replaced another is acknowledged and not stored

**Found by:** an independent model tester (`v4_statements/ingest_into_replaced_table_is_dropped`).

**How it showed:** A node was paused for 1.2 s while two renames swapped a table. It then got an ingest with the id and rows of one that the former table had taken, and acknowledged it. The new table stayed empty.

**Cause:** The node resolved the name in its outdated replica, so the request's identity had the former table's id. The leader answers a repeat from its index before it checks the precondition, and without confirming its lease.

**Fix:** The leader marks the answer as a repeat. The sender then reads the current catalog, and checks the token and the names of the identity's table. If they have changed, the ingest goes to the table that has the name now. After a call with an unknown outcome the earlier record may be the request's own, so the error is `UNAVAILABLE`. A check at the leader was rejected: a paused leader that has been replaced has an outdated catalog too.

**Cost:** One call to the leader for each repeat of a client's request id. A new request costs nothing.

**Test:** `EntryPointTest`, the ingests that are sent twice; `TenantCatalogTest.refusesClientRepeatThatWasPlannedBeforeRename` and `reportsUnknownOutcomeIfTableIsRenamedBeforeResend`.
