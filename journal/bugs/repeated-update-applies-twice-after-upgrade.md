# A repeated UPDATE of 0.2.0 was applied again through a chain

**Found by:** an independent model tester (`v4_operations/repeated_update_applies_twice_after_upgrade`).

**How it showed:** 100 repeats and 100 new increments of one row, sent together after the upgrade, gave about 290 instead of 200.

**Cause:** The leader logged each repeat, and the owner dropped its row. By then the next statement of the chain had added to that row.

**Fix:** The ledgers are asked before the statement enters its row's queue, and a repeat is not evaluated. See [repeats of earlier releases](../legacy-repeats.md).

**Cost:** One call to the owners for each number at or below the producer's last before the upgrade.

**Test:** `LegacyRepeatTest.repeatsOfPointUpdateJoinNoChain`, and `RequestLedgerTest.ownerDropsNothingThatLeaderHasLogged`.
