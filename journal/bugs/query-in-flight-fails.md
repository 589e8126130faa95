# A query in flight can fail (partly fixed)

**Found by:** a comparison of the manual with the promise that a query in flight finishes on its snapshot.

**How it showed:** A query ends with a retriable error if (1) an owner fails, loses its lease or outlasts its shutdown grace period after
the first row, (2) writes or other tenants reduce its tenant's share below what it holds or needs, or (3) the rows hidden since its tenant's
open snapshots take a fifth of the capacity. It never returns a wrong row.

**Cause:** A snapshot, and the state of a query's operators, exist only in the memory of one process.

**Attempts:** The cases that needed no new mechanism are fixed: a [graceful stop](graceful-stop-fails-query.md), a [move before the
first row](long-query-is-not-repeated.md) and a [tenant within its share](query-within-share-is-cancelled.md). Two more changes narrow the others:

| Change | Effect | Cost |
|---|---|---|
| The coordinator reads up to 8 MiB of the result ahead, instead of one batch | Such a query is repeated after a failure until it is complete. It then holds no snapshot, operator or owner, however slowly its client reads | The first row of a large result waits for those bytes. They are reserved, and yield under memory pressure |
| A snapshot's overlay keeps sorted offsets or a bitmap for each 65,536 rows, instead of a hash table of words | 2 to 4 bytes for a scattered hidden row instead of 24 to 48, and one bit for each row at most instead of 3 to 6 | Not measured |

**Still open:** (1) for larger results, because a new owner cannot rebuild the snapshot, and the order of the returned rows is not repeatable. (2), and (3) with more snapshots or rows, need spilling to
disk. Without it, the alternatives are to refuse writes below the backlog bound for as long as a client leaves a result unread, or to run out of heap.

**Test:** `QueryInFlightTest.smallResultNeedsNoOwnerAfterItsFirstBatch` and `SnapshotTrackerTest.keepsAllSnapshotsWhileEveryRowIsReplaced`. `@ExpectedFailure`: `QueryInFlightTest.finishesAfterOwnerStops` and `finishesWhileWritesOfAnotherTenantFillMemory`, and
`SnapshotTrackerTest.keepsAllSnapshotsOfLargeTable`.
