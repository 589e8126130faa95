# Concurrent ingests through several nodes ended the log leader

**Found by** an independent model tester (`v4_limits/concurrent_ingests_end_log_leader`).

**Symptom.** 400 writers sent ingests of 4 MB through eight nodes with heaps of 1 GiB. A node exited with `OutOfMemoryError` within 7 s.

**Cause.** Each node reserved its own ingests and sent them all. The leader parsed every record, so it held the sum of all nodes' shares, also during its recovery and while it read a sender's lease. It also kept all sections that a slow owner had yet to fetch, assuming that credit bounds them. Credit bounds the owner's memory.

**Fix.** Senders have a window at the leader, and ask for a reservation beyond it. The leader evicts sections above a limit, and reads them again. See [the design](../leader-memory.md).

**Cost.** A second round trip for a record beyond the window. A leader reserves up to a 24th of its capacity for the windows.

**Test.** `LeaderMemoryTest.boundsRecordsInFlightFromAllSenders` and `rereadsSectionsThatOwnerIsSlowToFetch`, and `RecordBudgetTest`.
