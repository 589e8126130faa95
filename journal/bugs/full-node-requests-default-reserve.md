# A node at its admission limit could lower that limit by a quarter

**Found by:** reading the code, after a run of `flash-sale-large.json` at multiplier 13 changed the takeover reserve 36 times. That run's log does not show whether this path was taken.

**How it showed:** A backlog of 66% of the bound under a limit of 65%, or one whose exposure lay just above a rounded step, made the node request the default reserve for 15 s. Every member's limit then fell to 50%, at the moment of the highest backlog.

**Cause:** `ReserveDemand` took any excess for an inherited backlog, although rounding and the rows in flight cause a small one.

**Fix:** The requested exposure covers the present one, and the default is requested only a whole step above the admission limit.

**Test:** `ReserveDemandTest.requestsDefaultReserveOnlyFarAboveLimits`.
