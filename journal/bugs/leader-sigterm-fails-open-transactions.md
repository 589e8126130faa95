# A graceful stop of the log's leader failed open transactions

**Found by:** an independent model tester (`v4_history/leader_sigterm_fails_open_transactions`).

**How it showed:** After SIGTERM of the leader, all five open transactions of another node failed with 40001, although nothing else wrote.

**Cause:** A term knew no accesses of an earlier one, so it refused every earlier snapshot as a conflict.

**Fix:** A resigning leader stores its accesses in the log's last slot ([design](../access-history.md)). Where that history is missing or incomplete, the transaction's node evaluates its statements again.

**Cost:** One slot of up to 2 MiB at each resignation, for which the stream's writes wait.

**Test:** `AccessHistoryTest` and `ConflictDetectorTest`.
