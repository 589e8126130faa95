# Two of three blob servers accept writes without their bodies/ volumes

Found by a model developer, by reading. It is open.

**Symptom.** Two servers start with an empty `bodies/`, as with an unmounted volume, and acknowledge a PUT. Mounting the volumes hides both
replicas. If the third server has not yet copied the body, which it does after 60 s, reads of the object fail.

**Cause.** The check for missing bodies passes if any server has one.

**Rejected.** Answering 503 while a majority has no body. That is also the state of five servers with one new object, and of two replaced
volumes, which must serve in order to fetch their replicas. Distinguishing these needs a marker in `bodies/` and an operator's
confirmation for each replaced volume.

**Workaround.** Stop the writers, and let all three servers run for two minutes before mounting the volumes.

**Test.** `MissingLogTest.keepsWriteAfterTwoServersStartWithoutBodies` is an expected failure.
