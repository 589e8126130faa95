# Another tenant's feed failed a quiet tenant's transactions

**Found by:** an independent model tester (`other_tenants_feed_fails_transactions`).

**How it showed:** Beside another tenant's 1M rows a second, 8 of 8 transactions of 3 s failed with 40001. Their own table took five new keys a second.

**Cause:** All tables shared one queue of key hashes. An evicted hash counts as a write of its whole table.

**Fix:** Each table has an equal part of half the window, from which no other table evicts it ([design](../access-history.md#eviction)).

**Test:** `AccessHistoryTest.keepsAccessesOfTableBesideFeedOfAnother`.
