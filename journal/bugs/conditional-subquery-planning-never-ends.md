# Planning a subquery inside coalesce is exponential (open)

**Found by:** an independent model tester.

**How it showed:** With 24 `LEFT JOIN`s whose conditions can fail, the query gets no answer, and neither its timeout nor a disconnect stops the thread.

**Cause:** `ErrorDeferrer.deferJoin` repeats the left input for the error query of each join. The traversals in `Relations` walk the result as a tree and do not check `PlanningTimer`.

**Attempts:** None yet. A fix must share the repeated input, and check the timer in every traversal.

**Test:** `@ExpectedFailure`: `PlanSizeTest.planOfConditionalSubqueryGrowsAtMostQuadratically`. No test shows the missing timeout.
