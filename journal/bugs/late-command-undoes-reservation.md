# A late pool command or PUT replaced a later reservation

**Found by:** two independent model testers (`v4_pool/late_command_undoes_reservation`, `v4_store/late_put_revives_pool_reservation`).

**How it showed:** A command that reached a scheduler without a link to the store was killed. When the link returned, its 8 executors replaced an acknowledged 50.
On MinIO, a delayed PUT restored a reservation that `pool unreserve` had deleted.

**Cause:** Neither the request nor the object had a version. A call repeated its read without a time limit, and a deletion restored an earlier body and so its ETag.

**Fix:** Every write raises the object's version, also one that changes no reservation. The command reads that version first, and is fenced if its
reservation has a later one, or is absent and any was removed later. So commands for different names conflict only after a removal. A call fails with `UNAVAILABLE` after 3 s of failed
reads or 10 s in all, and the client then tries another scheduler.

**Elsewhere:** `pool cap` had the same mistake, and now has a version too. `tenant create`, `update`, `pause-compaction`, `resume-compaction` and `rotate-token` already had one, and
[a repeated creation](repeated-tenant-creation-reports-existing-tenant.md) succeeds. A late `pool drain` can drain a later executor of the same name, which costs only its restart.

**Cost:** One more call for each command. A command of release 0.4.0 sends no version, and has only the timeouts.

**Test:** `PoolRecordsTest.cancelledCallReplacesNoLaterReservation`, which was an expected failure, `lateCallChangesNothing`, `neverStoresSameBodyTwice` and
`failsCallsWhileStoreIsUnavailable`; `SchedulerServerTest.refusesCapThatArrivesAfterLaterOne`.
