# CASE did not guard an uncorrelated subquery of an UPDATE

Found by an independent model tester of the DML area. A division by zero in a branch that no row took failed the statement.

**Cause.** Uncorrelated subqueries were computed first, as constants.

**Fix.** If that fails for a value, the statement uses the plan that selects its rows by a query, in which `CASE` guards them
as in a `SELECT`.

**Cost.** A statement whose subquery fails runs it twice.

**Test.** `ConcurrentMutationsTest.skipsASubqueryThatWouldFail`. It fails without the fix.
