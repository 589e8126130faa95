# Concurrent tenants exceed the admission limit (open)

**Found by:** a tester of the takeover reserve, with two nodes, a bound of 200,000 rows, no executor, and 6 tenants of 4 writers.

**How it showed:** The nodes held 105,310 and 107,708 rows at an admission limit of 100,000, and the survivor 213,018 after a takeover. Every shard stayed readable.

**Cause (by reading):** Log leaders hold credit for 80% of a tenant's room, while the owner admits declined writes against all of it. The excess is at most the rows in flight.

**Not built:** Subtracting the outstanding credit in the owner's admission. Every shard holds credit, also an idle one, so the owner would refuse writes far below the limit unless it could revoke credit, which changes the log protocol.

**Test:** `BacklogTest.keepsReserveWhileLeadersHoldCredit`, an expected failure. It computes the credit itself, and has no leader.
