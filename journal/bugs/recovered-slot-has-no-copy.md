# A slot that recovery adopted kept a single object

**Found by** a tester of the [slot copies](lost-last-log-slot-is-undetected.md), before their release.

**Symptom.** A node was killed between the PUTs of a slot and its copy. After the restart, the batch's repeat was acknowledged.
After another crash and the loss of that one object, the table failed with `CORRUPT_DATA`.

**Cause.** Recovery adopts a slot if either object has arrived, and nothing wrote the other.

**Fix.** Before it records its segment, a new leader creates the missing object of each slot that may have been in flight.

A slot whose other key got a fence, or whose second object a full store refused, at first [kept a single object](half-fenced-slot-has-no-copy.md).

**Cost.** One more GET and PUT in a recovery that finds such slots, in parallel for all of them.

**Test.** `LogDamageTest.storesMissingObjectOfAdoptedSlot`, which fails without the fix.
