# Five blob servers lost an acknowledged PUT

**Found by:** an independent model tester of the blob service area.

**How it showed:** One server stored an entry, restarted on an old disk, and passed its recovery gate with reports from three of the four others. The fourth, the leader, still counted its acknowledgement and completed a majority. The three then elected a leader without the entry.

**Cause:** Three of four reports intersect every majority that was complete before the restart, but not one that completes later.

**Fix:** The gate needs a report from every other server.

**Other attempts and options:** Moving the three reporters to a higher term was rejected by reasoning: the missing server could be a candidate of any later term that holds the forgotten vote.

**Cost:** With four or more servers, one that restarts while another is down now waits for it, as with three.

**Test:** `RecoveryGateTest.needsReportFromEveryOtherServer`, which replaces a test that asserted three of four.
