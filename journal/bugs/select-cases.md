# Seventeen SELECT cases had wrong answers or were refused

**Found by:** an independent model tester of the sql area.

**How it showed:** Each case was wrong in every run, without a fault.

**Cause:**

| Case | Cause | Fix |
|---|---|---|
| The alias of a subquery multiplied rows | It was joined again after a filter or window, with the same column identifiers | Its value is kept while its columns remain |
| A ROLLUP total differed from its groups | Each set evaluated an order-dependent input | The input is shared |
| A cached plan returned another row | A NULL parameter had removed the subquery | Any subquery in the text excludes a template |
| `extract` of a NULL interval was 0 | Its other parts were the constant 0 | The field is NULL if any part is |
| CASE did not guard a subquery | It was joined for all rows | `SubqueryGuard` restricts its domain to the rows of the branch, also in `coalesce` |
| A join's key filter caused a division by zero | A partly applied filter left a row without its match, or a group incomplete | Filters do not pass an expression that can fail above an outer join or aggregation |
| DISTINCT aggregates and interval keys in windows | Not implemented | `DistinctPositions`; an interval sorts by its length |
| Nested casts of a quotient; ILIKE's escape; `power(1, 'NaN')` | The outer cast replaced the inner; the escape was lowercased; `Math.pow` | Only the innermost cast sets the scale; `NORMALIZE_ESCAPE`; IEEE 754 |

**Fix:** See the table. A guard does not cover a WITH query, a condition on the subquery's own columns, or a CASE that reads both sides of a FULL JOIN.

**Cost:** A guarded subquery that can fail reads its outer relation once more, and some joins lose a key filter. A DISTINCT window takes
time in proportion to each frame that does not extend the last. Not measured.

**Test:** `SelectTest` and `OptimizerTest`. Each row of the table has a case that fails without the fix.
