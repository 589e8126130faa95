# Late messages of an abandoned stream removed a node's jobs

**Found by:** an independent model tester of the operator's tools and the pool.

**How it showed:** A standby scheduler paused for 7 s, and the node moved to the active one. Afterwards the pool was idle, the node listed four queued jobs, and its writes stayed refused at the bound.

**Cause:** The old stream's submissions arrived after the new stream's. Any session could take a job over, and the old one's end then removed it. A node resends a job only when it changes.

**Fix:** A node numbers its streams, and the scheduler keeps only the highest, in whichever order they register.

**Cost:** Two fields in a registration. Nodes of earlier releases do not send them.

**Test:** `SchedulerTest.ignoresLateMessagesOfNodesEarlierStream`.
