# `tenant rotate-token` printed a token that an earlier, failed attempt then replaced

Found by an independent model tester of the operations area. A reader of the code noted that `tenant create` fails with
ALREADY_EXISTS after a lost response, so that nobody has the token.

**Symptom.** In a store outage the command failed on one node and succeeded on another. The printed token was refused for 12
of 12 tenants.

**Cause.** An update whose caller had timed out stayed queued and was applied on top of any newer catalog. The node generated
the token, so a repeat was another change.

**Fix.** An update is cancelled at its timeout, and starts no further attempt. That does not cover a paused node that has not
read the request yet, so `TenantChanges` also makes each change conditional on the catalog version that it has read. It
generates the token and sends its hash, which makes rotation and creation idempotent. The new request fields are optional.

**Cost.** One ListTenants call before each change.

**Test.** `TenantLifecycleTest.delayedAttemptsReplaceNeitherTokenNorPolicy` and `creationSucceedsWhenRepeatedWithItsToken`,
and `CatalogTest` for the cancellation. With the fixes' checks taken out together, the first failed.
