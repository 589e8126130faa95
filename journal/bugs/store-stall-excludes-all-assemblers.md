# A stall of the store left a stream without assemblers for a minute

**Found by** an independent model tester, before any release.

**Symptom.** After a store stall of 4 s under load, the leader took all rows itself for 60 s, if it also led the next term.

**Cause.** Every slot in flight timed out before the term had ended, and each timeout excluded its assembler.

**Fix.** Only the first failure of a term excludes a node.

**Test.** `SlotAssemblyTest.longStallOfStoreExcludesOnlyOneAssembler`.
