# An UPDATE with a subquery became visible in parts of 70,000 rows

**Found by** an independent model tester. Fixed for narrow rows on nodes with a heap of at least 1.75 GiB.

**Symptom.** Queries saw 69,632 of 150,000 rows changed, although the documented limit was 300,000 narrow rows. Release 0.2.0
documented the same limit and kept it for small uncorrelated subqueries, but split joins and correlated subqueries at 69,632 rows.

**Cause.** A part of a keyed mutation ended at 16 MiB of estimated heap, with 150 bytes for each key and four times its values.
Uncorrelated subqueries now [send keys too](subquery-result-applies-to-newer-row.md).

**Fix.** `KeyedPartSize` ends a part at 300,000 keys, 4 MiB encoded or 16 MiB decoded. `MutationStager` holds a part encoded, and
`BoundMutation` holds its keys in a sorted list instead of a multimap.

**Failed attempt.** With 300,000 keys on a node of 512 MiB, statements of six tenants on 320,000 rows each did not end in 200 s;
they took 63 s before. A second run, without the [quadratic lookups](lookup-visits-hidden-rows.md), also timed out. The cause is unproven, but an owner
reserves 48 MB for such a part and cannot refuse it, so the key limit now follows `--query-memory-bytes`, down to 90,000.
The same statements then took 77 s.

**Cost.** A part of 300,000 keys reserves about 40 MB while it is built, instead of 16 MiB.

**Left.** Parts are smaller on small nodes and with wide keys or values, and are counted over all shards
([SQL](../../docs/writing.md#atomicity-and-isolation)).

**Test.** `KeyedPartsTest`.

**Closed** by deleting the mechanism: a statement is now [one query and one commit record](../statements-as-records.md).
