# A rejoin leaked the memory of the requests in flight

**Found by:** an independent model tester of the log area.

**How it showed:** After 14 pauses during ingest, an idle node held 186 MiB of ingest reservations and 85 MiB more direct memory.

**Cause:** The memory manager outlived the incarnation, whose closed event loops and thread pool discarded the tasks that release
reservations and buffers.

**Fix:** Each incarnation has its own memory manager, so no reservation can outlive it. A closed thread pool still runs its tasks,
so cancelled calls free their direct buffers.

**Rejected:** A view that tracks the reservations of one incarnation. It would add a shared set to every request.

**Cost:** The counters of the memory manager restart at a rejoin, as the other counters of a node do.

**Test:** `ElasticThreadPoolTest.runsTaskAfterCloseAndThenEndsItsThreads` covers the pool. `IncarnationLoopTest.rejoinDiscardsUnreleasedReservations`
fails if the incarnations share a manager. The reproduction passes.
