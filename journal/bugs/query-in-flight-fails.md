# A query in flight can fail (open)

**Found by:** a comparison of the manual with the promise that a query in flight finishes on its snapshot.

**How it showed:** A query ends with a retriable error if (1) an owner fails, loses its lease or outlasts its shutdown grace period after
the first row, (2) writes or other tenants reduce its tenant's share below what it holds or needs, or (3) the rows hidden since its tenant's
open snapshots take a fifth of the capacity. It never returns a wrong row.

**Cause:** A snapshot, and the state of a query's operators, exist only in the memory of one process.

**Attempts:** The cases that needed no new mechanism are fixed: a [graceful stop](graceful-stop-fails-query.md), a [move before the
first row](long-query-is-not-repeated.md) and a [tenant within its share](query-within-share-is-cancelled.md). The others were
examined on paper only. For (1), a new owner cannot rebuild the snapshot, and the order of the returned rows is not repeatable. For (2) and
(3), nothing spills to disk, so the alternatives are to refuse writes below the backlog bound for as long as a client leaves a result
unread, or to run out of heap.

**Test:** `@ExpectedFailure`: `QueryInFlightTest.finishesAfterOwnerStops` and `finishesWhileWritesOfAnotherTenantFillMemory`, and
`SnapshotTrackerTest.keepsAllSnapshotsWhileEveryRowIsReplaced`.
