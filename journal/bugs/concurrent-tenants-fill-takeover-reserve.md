# Concurrent tenants exceeded the admission limit

**Found by:** a tester of the takeover reserve, with two nodes, a bound of 200,000 rows, no executor, and 6 tenants of 4 writers.

**How it showed:** The nodes held 105,310 and 107,708 rows at an admission limit of 100,000, and the survivor 213,018 after a takeover. Every shard stayed readable.

**Cause:** Log leaders held credit for 80% of a tenant's room, while the owner granted writes against all of it. Each stream's leader could also use a silent owner's whole room, on top of that credit.

**Fix:** Credit is [one revocable room](../revocable-credit.md), which the streams divide, and a grant waits until it has been lowered.

**Test:** `CreditTest`, with a rule removal for each step. Its `keepsReserveWhileLeaderHoldsCredit` replaces the expected failure `BacklogTest.keepsReserveWhileLeadersHoldCredit`, which computed the credit itself and had no leader.
