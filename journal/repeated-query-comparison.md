# Why the comparison with DuckDB missed the wrong answers of 0.2.0

`DuckDbComparisonTest` runs each query once, on two nodes. Its joins and subqueries read tables of 25 rows, which take one worker, and
its queries of large tables have no join and end in a sort. So it reached no race between workers, no exchange between two workers, no
`LIMIT` without an order, and no block summary, which an aggregation stores from its second run on. Its text was too short to be sliced.

`RepeatedQueryComparisonTest` adds those: three nodes with 16 query threads, tables of 1,000, 20,000 and 70,000 rows with a few long
values, and 28 operator trees for each seed. Each runs three times on base files, and three times after deletes and updates.

| Build | Result of seeds 1 to 3, one run on a busy machine with 32 cores |
|---|---|
| 0.2.0, with a query timeout of 20 s | All three fail. Of 504 runs, 112 had wrong rows, 6 hung, and 36 were refused for `DISTINCT` in a window |
| With the fixes | All three pass, in 56 s |

Both tests run three seeds by default; `DuckDbComparisonTest` took 135 s for them.

`LimitsTest` cannot stream under 1 MiB again, because a batch and a slice of text each take that much. It streams a result of over 40
times its limit instead, which was the original ratio, and tests the node's own limit again.
