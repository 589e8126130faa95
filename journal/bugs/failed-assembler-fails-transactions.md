# The failure of an assembler fails open transactions

**Open.** Found by an independent model tester.

**Symptom.** While a stream has assemblers, a pause of 1.5 s of one of them fails another tenant's open PostgreSQL transaction with 40001, although nothing conflicts with it. It did so in two of two runs.

**Cause.** The leader starts a new term to fence the assembler's slot. A term knows no accesses of an earlier one, so it refuses every earlier snapshot as a conflict. A change of leader has the same effect.
Single statements are repeated by their node, and do not fail.

**Design, not built.** The same process could hand its access windows to its next term. They would also hold the accesses of the fenced slots, which only causes needless conflicts.

**Test.** `SlotAssemblyTest.statementOutlastsFailedAssembler` is an expected failure.
