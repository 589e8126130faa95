# The lost copy of a catalog part or index object was never rewritten

**Found by** an independent model tester, by reading, and reproduced in the simulation.

**Symptom.** After the loss of one object everything worked, and nothing replaced it. A catalog part can stay for years, and the loss of its other object then loses the stream.

**Cause.** Readers fell back to the copy, and nothing else looked.

**Fix.** The leader's `LogRepairer` [lists and reads](../log-object-copies.md#repair) its stream, and rewrites what is lost from the other object.

**Cost.** One listing and two GETs every 30 s for each stream, and a read of its small objects once an hour.

**Test.** `LogObjectLossTest.rewritesObjectOfRunningStream`.
