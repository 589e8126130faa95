# ROLLUP over two output columns with one expression returned a duplicate row

**Found by:** an independent model tester of queries.

**How it showed:** `SELECT id AS p, id AS q, count(*) FROM items GROUP BY ROLLUP (p, q)` returned the row (7, 7) twice, where PostgreSQL and DuckDB
return (7, 7) and (7, NULL). Release 0.2.0 has it too.

**Cause:** A grouping key was identified by its expression, so `p` and `q` were one key.

**Fix:** With several grouping sets, an output column that is a key by name or position gets its own copy of the value if an earlier such column
has the same expression. The first fix missed `SELECT m, m AS q ... ROLLUP (m, q)`, as another model tester found: a key over input columns
stands for the first output with its expression, as in PostgreSQL.

**Cost:** One more column in such a query.

**Test:** `SelectTest.equalOutputColumnsAreSeparateGroupingKeys`. Four of its cases, whose expected rows are DuckDB's, fail without the fix.
