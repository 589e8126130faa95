# The recovery from a minority's Raft logs elected the older of two

Found by an independent model tester; no release had it. Three of five servers had lost `raft/`, a fourth lagged, and the fifth
started 15 s late. With `--trust-data-directory`, the service lost the objects that only the fifth log had.

**Cause.** [The earlier fix](blob-minority-log-recovery-splits-service.md) accepted any remaining log that had reported.

**Fix.** While a majority lacks its log, only the newest remaining log is elected, and only after every server has reported.

**Cost.** That recovery needs every server to run, if only on an empty directory.

**Test.** `MissingLogCheckTest.electsOnlyNewestRemainingLogAfterAllServersHaveReported`.
