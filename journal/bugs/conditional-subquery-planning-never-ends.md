# Planning a subquery inside coalesce was exponential

**Found by:** an independent model tester (`v4_sql/conditional_subquery_planning_never_ends`).

**How it showed:** With 24 `LEFT JOIN`s whose conditions can fail, the query got no answer, and neither its timeout nor a disconnect stopped the thread. So did 30 nested `IN` subqueries.
Twelve chained `WITH` queries with correlated inequalities took over 10 s.

**Cause:** Error queries, domains and the NULL test of `IN` each repeat an input, so nesting doubled the plan at each level. A shared subplan did not help, because every traversal walked it at each
occurrence. Most traversals did not check `PlanningTimer`.

**Fix:** `ColumnAllocator.makeRepeatable`, which all these rewrites call, shares an input of more than 64 operators. The planner, `EXPLAIN`, the plan's encoding and the engine visit a shared subplan once.
`Relation.getInputs` checks the timer. The joined row of a `LEFT JOIN` now carries the error of its condition, so that needs no second read.

| Rejected option, on paper | Why not |
|---|---|
| Drop the unused joins from a domain | In a chain, each join reads the previous one's error |
| Run error queries beside the subquery, instead of joining them to its rows | Raises errors of rows that a later condition rejects |

**Cost:** A repeated input of more than 64 operators now takes query memory, and gets no condition from above. The depth limit of 400 operators still refuses 24 chained `LATERAL` subqueries inside `coalesce`.

**Test:** `DeferredErrorTest.largeSubqueryHasSameResultInBranch`, `chainOfCorrelatedQueriesHasLinearPlan` and `nestedNullableInHasLinearPlan`, and `PlanSizeTest.timeoutEndsEveryTraversal` and
`planOfConditionalSubqueryGrowsAtMostQuadratically`. 1,000 random subqueries passed with every repeated input shared, and 600 with the limit of 64.
