# An order-dependent subplan was evaluated twice

**Found by:** an independent model tester of the query engine area.

**How it showed:** A WITH query with a subquery, a nested correlated subquery and NOT IN combined two evaluations of a LIMIT, window or
DOUBLE aggregate. TPC-H Q15's form returned no row in 19 of 60 runs, and a DELETE built on it removed the row to keep.

**Cause:** Three places used a relation twice without sharing it. A WITH query was bound again, which gave its inner shared subplans new
identifiers. A correlated relation could not be shared at all. The NULLs of IN, ANY and ALL were counted in a second copy.

**Fix:** `ColumnAllocator.makeRepeatable` shares every such relation, also the input of grouping sets and a correlated WITH query. A shared
subplan may now be correlated: `DomainPushdown` expands it once for all its occurrences.

**Cost:** Such a relation is held in memory, and a correlated one is joined with its domain even where its conditions could be lifted. Not
measured.

**Test:** `OptimizerTest.evaluatesOrderDependentSubplanOnce`, whose nine queries fail without the fix, and
`SelectTest.correlatedSharedSubplanHasRowsOfEachOuterRow`.
