# grouping(m) described another alias of m than in PostgreSQL

**Found by:** a model developer, by comparing generated queries with PostgreSQL.

**How it showed:** In `SELECT m AS p, m AS q, grouping(m) FROM t GROUP BY ROLLUP (q, p)`, the row with only `q` had 1, where PostgreSQL 15
has 0. DuckDB differs from PostgreSQL here, but the manual promises PostgreSQL's name resolution.

**Cause:** [Equal keys get separate columns](rollup-merges-equal-output-columns.md), and the expression `m` stood for the first of them in the
select list. PostgreSQL resolves an argument of `grouping` to the first in `GROUP BY`.

**Fix:** The parser keeps the textual order of the keys, and `grouping` uses the first with the expression. An output alias, which PostgreSQL
refuses there, still selects its own key.

**Cost:** None measured.

**Test:** `SelectTest.equalOutputColumnsAreSeparateGroupingKeys`. Five of its cases fail without the fix.
