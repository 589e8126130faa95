# The loss of the last log slot after a crash is not detected (open)

**Found by** the developer who added the [detection of missing slots](bug-missing-log-slot-truncates-log.md).

**Symptom.** In the simulation, a node acknowledged 40 rows, each in its own slot, and was killed at once. The last slot was then
deleted. The next owner returned 39 rows without an error. It takes both a crash within about 0.6 s of the commit and a store or
operator that loses that object. In a log of 0.1.0 or 0.2.0, it applies to the last 16 slots.

**Cause.** Only a later slot or the stream's record shows that a slot was committed, and the record is written after 0.5 s without
writes. Before that, the bucket without the slot equals one in which the crash came before the slot's PUT.

**Why it is open.** Recovery cannot distinguish those two states. A fix has to store a second object before each acknowledgement,
which adds a PUT to every commit and changes the protocol. It was not attempted.

**Test.** `LogDamageTest.reportsMissingLastSlotAfterImmediateCrash`, marked as an expected failure.
