# The product of two IN lists and long key values ended a node

**Found by:** an independent model tester of the sql area.

**How it showed:** One SELECT of 34 KB on a table of one row ended its node with `OutOfMemoryError`.

**Cause:** `KeySelection` bounded the number of keys but not their bytes, and ran before the query had a reservation.

**Fix:** Above 8 MiB it drops trailing key columns and leaves the condition to the filter. The query's reservation now exists before its
scans are planned, and holds their keys. The intersections of one scan are limited to a million.

**Cost:** Such a query reads key ranges instead of single keys.

**Test:** `PlanSizeTest.productOfKeyListsWithLongValueBecomesRanges` and `LimitsTest.countsSelectedKeysTowardMemoryLimit`.
Both fail without the fix.
