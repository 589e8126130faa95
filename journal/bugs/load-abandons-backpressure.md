# `load` stopped waiting out backpressure after one node had stopped

Found by an independent model tester.

**Symptom.** Backpressure held a batch for more than `--retry-seconds`, and one of three nodes got SIGTERM or SIGKILL meanwhile. `load`
exited with "Connection refused" although two nodes answered. No row was lost.

**Cause.** At its retry timeout the client reports `UNAVAILABLE` if any attempt had that code. `load` continued only after `RETRY_LATER`.

**Fix.** `load` gives up only after a whole retry timeout in which no node answered `RETRY_LATER`.

**Cost.** If the whole cluster stops during backpressure, `load` takes up to two retry timeouts to exit.

**Test.** `BackpressureRetriesTest`.
