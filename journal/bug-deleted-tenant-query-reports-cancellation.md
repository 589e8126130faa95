# A deleted tenant's query reported an operator's cancellation

**Found by:** one run of `TenantLifecycleTest` on a loaded machine.

**How it showed:** The client got `QUERY_LIMIT_EXCEEDED`, "cancelled with `mergepool query cancel`", instead of `UNAUTHENTICATED`. No release had it.

**Cause:** The deletion cancels the tenant's queries. A result checks its token before each batch, so a deletion during the read of a batch
surfaced as that cancellation.

**Fix:** A failed read checks the token again.

**Cost:** None.

**Test:** `LimitsTest.queryThatDeletionOfItsTenantCancelsReportsInvalidToken`, which fails without the fix.
