# A statement of 40 MB stalled every tenant's writes for up to 2.1 s

**Found by** `tools/promise-check` ([the runs](../promise-check-runs.md#on-separate-machines-before-the-release)). It has no reproduction case.

**How it showed.** Write gaps of 1 to 1.6 s without a fault, about half of them just before the scenario `large-statements` recorded a result. With that scenario alone, one run had gaps of 2.1 s, where the limit is 2 s.

**Cause.** Slots commit in order, and a large one was sent up to three times under each of its two keys: the hedge expected 200 MB/s for each, and so began after 0.23 s, and another PUT after 0.9 s. They shared the bandwidth that the first needed.
Before that, the sender's small records had waited behind the large one in one gRPC stream.

**Fix.** Beyond 4 MiB, a slot's hedge allows 10 MB/s, as every other write's does, and the slot is not sent twice at once. Records above 1 MiB have their own stream. Neither changes what is stored, and
records had no order in transit before, because each network thread has its own connection. [The options and runs](../large-records-in-the-log.md).

**Cost.** A PUT of 40 MB that hangs on a server which still answers probes is repeated after 3.8 s instead of 0.23 s.

**Open.** Later writes of the stream still wait for one upload of the slot and its copy: 0.4 to 1.4 s for 40 MB on those machines.

**Test.** `SlotUploaderTest.repeatsLargeSlotOnlyWhenItsTransferIsOverdue` and `LargeCommitCallTest`, which fail without the fix.
