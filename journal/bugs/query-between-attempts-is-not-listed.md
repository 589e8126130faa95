# `query cancel` misses a query between two attempts

**Found by:** one failure of `TenantIsolationTest.listsAndCancelsOnlyTheTenantsOwnQueries`, whose query was listed and then was not. The cause is from reading.

**Cause:** Only an attempt was registered. A query that waited for its next one, as after a table's creation, was neither listed nor cancelled.

**Fix:** It is registered during that wait too. No test forces the wait.
