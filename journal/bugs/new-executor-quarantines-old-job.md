# A new executor made a node of 0.1.0 quarantine its jobs

**Found by:** an independent model tester of the cross-cutting area.

**How it showed:** An executor of 0.2.0 merged a job of a 0.1.0 node five times. The node refused each output and quarantined the job.

**Cause:** Only the node checked the format version, and 0.1.0 has no such check.

**Fix:** The executor gives up a job without a group name, which only 0.1.0 sends, as unreachable.

**Other attempts and options:** A version field in the grant is not needed, because nodes check the executor's version from 0.2.0 on.

**Cost:** One attempt number for each try.

**Test:** `AttemptTest.leavesJobOfFormatVersion1NodeToOtherExecutors`.
