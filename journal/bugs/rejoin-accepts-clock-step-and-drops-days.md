# A rejoin made retention accept a clock step

**Found by:** an independent model tester.

**How it showed:** After all clocks had stepped forward by 60 days, a pause of one node for 10 s made retention drop every live day.

**Cause:** The clock that ignores steps belonged to one incarnation, so a rejoin reset it. Peers reported their plain wall clocks, so the nodes that still ignored the step voted for it. A restarted or added node had the same effect.

**Fix:** A process has one retention clock, and reports that to its peers.

**Test:** `RetentionClockStepTest`.
