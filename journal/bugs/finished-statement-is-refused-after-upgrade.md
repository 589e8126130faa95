# Repeats of finished statements of 0.2.0 were refused, or returned another count

**Found by:** an independent model tester (`v4_operations/finished_statement_is_refused_after_upgrade`).

**How it showed:** Of eight repeats of a finished script, five were refused as partly applied, and two `DELETE`s returned the count of a new evaluation.

**Cause:** 0.2.0 stored a row count only for some statements, and every other record was taken for unfinished. Statements without a record were evaluated again.

**Fix:** `LegacyCompletionCheck` asks the ledgers and the catalog whether a record is complete. An `UPDATE` or `DELETE` returns the counts in the ledgers. See [repeats of earlier releases](../legacy-repeats.md).

**Cost:** Three repeats still get an error and change nothing, because nothing stored proves their outcome: a retention that was changed again, an `UPDATE` or `DELETE` whose table was dropped, and a statement without a record whose table was renamed or dropped.

**Test:** `LegacyRepeatTest.recordWithoutRowCountIsCompleteIfShardsAndCatalogShowIt` and `mutationReturnsStoredCountsAndChangesOnlyOtherShards`.
