# An UPDATE or DELETE with ALL or ANY took its tenant's whole memory share

**Found by:** an independent model tester, as a lead on quadratic time.

**How it showed:** On 1M rows, `UPDATE ... WHERE n > ALL (subquery)` with 20,000 values reserved 823 MB and got `RETRY_LATER`, and so did a `DELETE`
with `< ANY`. Another tenant's updates took at most 0.13 s meanwhile.

**Cause:** The subquery's values became one comparison each, which the owner evaluated for every row.

**Fix:** An inequality of one column keeps only the least value, the greatest and a NULL, as a query does.

Both statements now succeed, in 3.9 and 0.9 s.

**Cost:** None. A comparison of rows, such as `(a, b) > ALL (subquery)`, is still quadratic: 2,000 rows against 1M took 14.8 s.

**Test:** `PlanSizeTest.quantifiedComparisonOfUpdateKeepsOnlyExtremeValues`.
`SelectTest.quantifiedComparisonOfUpdateEqualsThatOfQuery` compares the results for each operator, with NULL and NaN.
