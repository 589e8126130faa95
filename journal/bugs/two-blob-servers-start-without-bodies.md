# Two of three blob servers accept writes without their bodies/ volumes

Found by a model developer, by reading.

**Symptom.** Two servers start with an empty `bodies/`, as with an unmounted volume, and acknowledge a PUT. Mounting the volumes hides both
replicas. If the third server has not yet copied the body, which it does after 60 s, reads of the object fail.

**Cause.** The check for missing bodies passes if any server has one.

**Rejected.** Answering 503 while a majority has no body. That is also the state of five servers with one new object, and of two replaced
volumes, which must serve in order to fetch their replicas. Distinguishing these needs a marker in `bodies/` and an operator's
confirmation for each replaced volume.

Asking the index at every start whether a server without bodies should have some would also refuse an old disk and an interrupted replacement.
Letting one unmarked server serve would lose the same writes after two restarts in sequence.

**Fix.** `BodyVolumeMarker` is that marker, and the operator confirms a new volume by creating it there. A directory of an earlier release without
body files stores none until it has caught up. It exits if the index says that it had synced one, and otherwise gets the marker. This replaces
both [earlier checks](single-blob-server-starts-without-bodies.md).

**Cost.** A server that loses only `bodies/` no longer repairs itself without an operator. One on a wholly empty directory still does.

**Tests.** `MissingLogTest.refusesStartWithoutBodyVolume`, `refusesWritesAfterUpgradeWithoutBodyVolume`, `marksBodyVolumesAtUpgradeOfEmptyService` and
`fetchesBodiesAfterReplacedVolumeIsMarked`.
