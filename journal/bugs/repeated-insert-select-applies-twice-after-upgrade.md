# A repeated INSERT ... SELECT of 0.1.0 was applied again

**Found by:** an independent model tester (`v4_operations/repeated_insert_select_applies_twice_after_upgrade`).

**How it showed:** A statement that adds payments to balances was repeated after the upgrade. The sum was 1,100 instead of 1,050.

**Cause:** No ledger was asked about an `INSERT` that reads a table, because 0.2.0 kept a statement record for each. 0.1.0 kept none.

**Fix:** Such a statement matches the entries of format version 1, and only those. If it has rows for a shard without the entry, it is refused: they may be the rest of an interrupted statement, or new in its source. See [repeats of earlier releases](../legacy-repeats.md).

**Cost:** The repeat is evaluated for its row count, which 0.1.0 did not store.

**Test:** `LegacyRepeatTest.insertThatReadsTableMatchesOnlyFormatVersion1`.
