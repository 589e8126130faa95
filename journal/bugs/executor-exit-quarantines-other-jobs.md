# A job that ended executors got other tenants' jobs quarantined

**Found by** an independent model tester, as a lead from reading the code.

**Symptom.** One job ended its executor at every attempt. The jobs of other tenants that ran beside it were quarantined with it.

**Cause.** Each exit was a lost attempt of every job on the executor. Their backoffs were shorter than a restart, so they met again each time.

**Fix.** After three losses a job merges alone, and only the loss of such an attempt is a failure; see [executor-memory.md](../executor-memory.md#blame).

**Cost.** An exclusive attempt takes a whole executor until its first checkpoint. Nodes of 0.4.0 grant none.

**Test.** `LostAttemptTest.jobThatEndsExecutorsIsQuarantinedAlone`, and `ExecutorWorkerTest`.
