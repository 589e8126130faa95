# `query cancel` misses a query between two attempts

**Found by:** reading, after one failure of `TenantIsolationTest.listsAndCancelsOnlyTheTenantsOwnQueries`.

**Cause:** Only an attempt was registered. A query that waited for its next one was neither listed nor cancelled.

**Fix:** A query is registered under one id from its first attempt to its first row, and its fragments carry that id. The first fix registered each wait under a new id, so a listed id could be gone when the operator cancelled it.

**Test:** `GroupQueryRunnerTest.listsAndCancelsQueryUnderOneIdInAllItsAttempts`.

**Wrong guess:** That gap was taken for the cause of the failure. More probably the test had seen the planner's statistics query, which is listed too, and cancelled during the rest of planning. It now waits for its own SQL text.
