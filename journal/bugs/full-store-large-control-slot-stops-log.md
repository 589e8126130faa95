# With a full store, a takeover or drop of many shards stopped the log

**Found by** an independent model tester.

**Symptom.** The blob service was full, and a node with 2,048 shards was killed. Their queries timed out, and no `DROP TABLE` of the
stream completed, so SQL could not free space.

**Cause.** A full blob service accepts new objects of up to 4 KiB. The entries of many attachments, or a checkpoint, made a larger
slot, which blocked all later ones. A leader ended its term only for a refused slot with rows, and its successor knew nothing of it.

**Fix.** The leader stores the refused size in the stream's record and ends its term. Later leaders decline rows, keep slots small
and write only small checkpoints, until the store accepts a separate object of that size.

**Cost.** After a refused slot, small writes are refused too until there is space. A stream of more than a few dozen shards is not
trimmed meanwhile.

**Test.** `GroupLogTest.takesOverAndDropsManyShardsInFullStoreAndResumesWrites`, which fails if only a slot with rows ends the term.
