# The replay of large slots ended every node that led the stream

**Found by** an independent model tester (`v4_store/log_replay_exhausts_heap`).

**Symptom.** After 45 small writes and eleven ingests of 20 MB, the leader was killed. Each successor with a heap of 1 GiB exited with `OutOfMemoryError`, after about 48 GETs for 12 slots.

**Cause.** A batch of reads was sized by the previous batch's slots. Each read was hedged as if it had no bytes, and the copy was read after 1 s, while the body was arriving. No attempt can be cancelled, and each allocates the whole body.

**Fix.** The leader knows each slot's size from its listing or its own PUT, so this holds for the logs of earlier releases too. A batch is limited by those sizes, and hedges wait for the transfer's time. Every attempt passes one `ReadLimiter`, those of repairs and read-backs too, and counts until it ends. The case now takes 11 or 12 GETs.

**Cost.** The copy of a slot that the store fails to return is read 1 s later for each 10 MB.

**Test.** `LeaderMemoryTest.boundsReadsAndHedgesOfLargeSlotsThatFollowSmallOnes`.
