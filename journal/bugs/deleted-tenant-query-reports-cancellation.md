# A deleted tenant's query reported an operator's cancellation

**Found by:** an intermittent failure of `TenantLifecycleTest` under load.

**How it showed:** The query ended with `QUERY_LIMIT_EXCEEDED` and a message about `query cancel`, instead of `UNAUTHENTICATED`.

**Cause:** Each node cancelled its part with the error of `query cancel` when it saw the deletion. That error could reach the client before the coordinator had seen the deletion.

**Fix:** The cancellation itself has the code `UNAUTHENTICATED`.

**Other attempts and options:** A second check of the token after a failed read did not help if another node's part was cancelled first.

**Cost:** None.

**Test:** `TenantLifecycleTest.queryReportsInvalidTokenIfAnotherNodeSeesDeletionFirst`, which holds the coordinator's reads of the catalog. It fails without the fix.
