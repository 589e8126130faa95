# A repeated `tenant create` gets `ALREADY_EXISTS`

**Found by:** a model tester, by reading; a test then reproduced it.

**How it showed:** The second attempt reached a node whose replica lacked the tenant. The command failed, and never printed the token of the tenant that it had created.

**Cause:** A repeat is recognized by its token's hash. That leaves the group's object once the log has it, and the node compared it with its replica of the log.

**Fix:** Before it reports `ALREADY_EXISTS`, the node reads the tenant's stream and compares again.

**Cost:** One call to the leader before that error.

**Test:** `OutdatedReplicaTest.repeatedTenantCreationSucceeds`.
