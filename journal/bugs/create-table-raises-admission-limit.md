# CREATE TABLE admitted rows into the takeover reserve

**Found by** an independent model tester, in the review of 61741925, which caused it ([its record](takeover-stops-idle-tenant.md)).

**Symptom.** The pool was down, and more than 16 quiet tenants had exceeded a node's admission limit by their minimum shares. Each `CREATE TABLE` then admitted about 5.5% of the limit more.

**Cause.** A shard's first report marks the rooms as stale, and `ShareLimit` then lowered the cap whenever the limit was exceeded. It took the excess for rows that admission had not judged, but minimum shares exceed the limit too.
The older condition for inherited backlog had the same mistake, and also held whenever the cap was already lowered. So `ADD COLUMN` and a returning shard had the same effect.

**Fix.** Both conditions now require more than admitted writes can reach under the current cap: the limit, plus the tenants' minimum shares, less the part of the limit that is left for those.
Rows that were already above the cap do not count again; the first version missed that for a tenant that had inherited the whole limit alone (seed 26).
The condition does not depend on which event asks for it. Skipping new shards would have cured only `CREATE TABLE`.

**Safety.** The cap is lowered in a subset of the former cases, and no row or log entry is touched.

**Cost.** A takeover that exceeds the limit by less than those minimum shares (0.012% for each tenant) leaves only minimum shares. One that fits under an already lowered cap takes the free part, as a write would.

**Remains.** After a real takeover has lowered the cap, a shard that leaves raises it, and its return with the same rows is a takeover again. That frees up to 5.9% each time, as a restart does. The node cannot tell those rows from new ones.

**Test.** `SharePropertyTest.admitsOnlyMinimumSharesAfterEventsWithoutNewRows` and `admitsOnlyMinimumSharesAfterTakeoverAndEventsWithoutNewRows`. Both fail without the fix.
