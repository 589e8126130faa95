# Ties of an ORDER BY failed a transaction without a conflict

**Found by:** an independent model tester, as a lead after a leader's kill. It has no reproduction case.

**How it showed:** A transaction ran `INSERT ... SELECT ... ORDER BY` with ties. `COMMIT` evaluated it again, got the same rows, and failed with 40001.

**Cause:** Of the rows with one key the last applies, so the hash of a sorted result depended on its order. That of ties differs between evaluations.

**Fix:** The query also returns its sort keys (`SortKeyPlan`), and the hash covers each row with its keys, in any order. Two sorted results with the same such rows differ only among ties. So the first is a valid result
at the new position, also with repeated primary keys or a `LIMIT`. Any added, removed or changed row or sort key is still a conflict, and no rule about blind writes has changed. The hash now also separates the queries of one statement.

**Cost:** A sorted query of a transaction carries its sort keys to the receiving node.

**Open:** A `LIMIT` that selects other ties returns other rows, which is a conflict. So is another order of ties if a window function follows the sort.

**Test:** In `TransactionConflictTest`, `commitsAlthoughTiesOfItsOrderByHaveAnotherOrder`, `failsIfAnotherRowOfItsKeyWouldNowBeLast` and `storesLastRowOfItsOrderBy`.
`commitsAlthoughItsLimitWouldNowSelectAnotherTie` is an expected failure.
