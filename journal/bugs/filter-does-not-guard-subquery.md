# FILTER did not guard a subquery in an aggregate's argument

**Found by:** a model tester, by reading the code; a test then showed it on 0.4.0.

**How it showed:** `sum((SELECT ...)) FILTER (WHERE id = 4)` failed because the subquery had several rows for another `id`.

**Cause:** The argument was put into a `CASE` only if it could fail, and the placeholder of a subquery cannot.

**Fix:** An argument with a subquery is put there too.

**Cost:** Such a subquery is planned with deferred errors.

**Test:** `ExactValuesTest.returnsExactValue`.
