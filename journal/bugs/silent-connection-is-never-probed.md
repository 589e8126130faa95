# The Java client could wait on a silent connection without probing it

**Found by:** CI, in which `NodeChannelTest.abortsIngestOnSilentConnectionWhileAnotherResponds` timed out once. The further connections of 45c5c712 introduced it, so no release has it.

**Cause:** The connections to one node share one probe at a time, which went to the first waiting call that asked. Calls ask every 100 ms, so one on a responding connection could win every time. That was found by reading, as the test logs no probes.

**Fix:** The connections that have asked take turns.

**Test:** `NodeChannelTest.probesSilentChannelAlthoughAnotherStartsEveryProbe`.
