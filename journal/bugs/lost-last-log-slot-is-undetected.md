# The loss of the last log slot after a crash was not detected

**Found by** the developer who added the [detection of missing slots](missing-log-slot-truncates-log.md).

**Symptom.** In the simulation, a node acknowledged 40 rows, each in its own slot, and was killed at once. The last slot was then
deleted. The next owner returned 39 rows without an error.

**Cause.** Only a later slot or the stream's record showed that a slot was committed, and the record is written after 0.5 s without
writes. Before that, the bucket without the slot equaled one in which the crash came before the slot's PUT.

**Fix.** A leader sends each slot under two keys at once and acknowledges it when both are stored. A successor fences both keys,
counts a slot with either object as part of the log, and reads the copy if the slot is missing or damaged. So the loss of any one
object of a slot loses nothing and needs no operator. The loss of both objects of the last slot within that 0.6 s, or of one of the
last 16 slots in a log of 0.1.0 or 0.2.0, still looks like the end of the log.

An independent tester found that the blob service answers 503 for a slot that is damaged on its disk, so that read never ended. The
leader now also reads the copy after 1 s (`recoversSlotWhoseReadsKeepFailing`).

A slot that a successor adopts after its fence has taken the other key keeps one object. The successor's segment starts after that slot,
so its loss is reported as `CORRUPT_DATA` (`reportsLossOfAdoptedSlotWhoseOtherKeyHoldsFence`).

**No fix for the rest.** The slot's two PUTs are the only durable effect of the write, and the acknowledgement is in the client alone. With
both objects and the nodes' memory gone, the bucket equals, byte for byte, one in which the crash preceded those PUTs. That bucket must
open, so no reader can refuse this one. A third object before the acknowledgement would only move the case to the loss of three. The log of
an earlier release was written with one object, and the same holds for it.

**Rejected.** A commit marker after the slot doubles the latency of every write, and only detects the loss. A marker beside the slot
proves nothing, because it may arrive alone. Recovery does not write a slot from its copy, because a full store would refuse that.

**Cost.** Twice the log's PUTs and bytes, one more listing in each recovery, and a write waits for the slower of two PUTs.
`flash-sale.json` with phases of 12, 12, 30 and 3 s and no events ran alternately on 32 cores, three times each. All runs passed at
242,000 rows/s. The second commit also has the [version records](rolled-back-manifest-is-undetected.md).

| Commit | Worst write p99, ms | Dollars a node-month: normal / sale | Bucket peak / live data |
|---|---|---|---|
| `39b03c47` | 78, 74, 71 | 181 / 630 to 650 | 1.5 to 1.6 |
| `b5b4e51a` | 94, 83, 73 | 322 / 1,154 to 1,211 | 1.8 |

With the
uploader alone in virtual time, small slots and a budget of 27 PUTs a second, the p50 / p99 of a commit was:

| Store latency, p50 / p99 in ms | Without the copy | With it |
|---|---|---|
| 20 / 20 | 38 / 57 | 39 / 57 |
| 30 / 90 | 52 / 114 | 61 / 118 |
| 70 / 200 | 94 / 172 | 106 / 188 |

**Test.** `LogDamageTest.recoversMissingLastSlotsAfterImmediateCrash`, which replaces the expected failure, and two rule removals.
On real processes, a node that was killed after its last write had all 61 rows without that slot.
