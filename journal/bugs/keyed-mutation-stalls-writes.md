# An UPDATE or DELETE with a subquery took minutes on a merged wide table

**Found by** an independent model tester. The repeated decoding is fixed. Such a statement is still slower than one without a subquery.

**Symptom.** `DELETE FROM t WHERE n NOT IN (SELECT id FROM u)` matched 90,000 of 100,000 merged rows of 42 columns. It took minutes once
[subqueries selected keys](subquery-result-applies-to-newer-row.md), and one-row writes waited. All runs shared a busy machine; those
with the fix had load averages of 60 to 210.

| Version | Duration | Node CPU | Slowest `INSERT` | Slowest `UPDATE` |
|---|---|---|---|---|
| Before subqueries selected keys, 1 run | 2.3 s | 8 s | 0.1 s | 1.2 s |
| With the bug, 2 runs | 197 to 223 s | 398 to 409 s | 19 to 21 s | 26 s |
| With the fix, 3 runs | 14 to 34 s | 34 to 66 s | 0.1 to 2.0 s | 3.6 to 6.5 s |
| With the fix and a profiler, 1 run | 44 s | 56 s | 2.9 s | 6.1 s |

**Cause.** `ScanSplits.KeySplit` decoded a page of every column for each key, in the check and in each evaluation. Writes wait for those scans in two ways:

- After two conflicts, `MutationSequencer` evaluates a part exclusively and defers the shard's writes. With the bug, inserts of
  unselected keys, which cause no conflict, waited for only 0.1 s.
- The check of a one-row `UPDATE` needs one of the tenant's four scan permits, and a statement on four shards can hold them all. With
  the fix, updates of unselected keys waited for 2.7 s on four shards and 0.3 s on three.

**Fix.** `KeyedRowCache` decodes a column page once for each split of 1,024 keys. It holds the selected values of at most one page of
each sorted run, up to 8 MiB, in a reservation of the tenant. Values that do not fit are decoded for each key, as before. The lookup,
visibility, filter and order of rows are unchanged, and so are queries.

**Cost.** Up to 8 MiB for each running scan, and a second search of each key in the key index.

**Left.** Every column of each row is copied by itself, also for a `DELETE`; that was over half of the profile's samples. A scalar
subquery's value is still sent once for each key. Both reasons for waiting remain.

**Tests.** In `KeyedScanTest`, `readsEachPageAtMostOncePerSplit` allows 2 to 4 MB of page reads, and reads about 300 MB without the cache.
On two real nodes, 30 statements left the same rows as in DuckDB. They covered text, composite and sparse keys, repeated keys, 605 columns,
values of 20 KB, an added column, deleted rows and unmerged deltas.

**Closed** by deleting the mechanism: a statement is now [one query and one commit record](../statements-as-records.md).
