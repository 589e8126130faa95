# Three kinds of UPDATE and DELETE ended a node

**Found by:** an independent model tester.

**How it showed:** Each of these statements ended a node with an `OutOfMemoryError`.

| Statement | Cause | Fix | On a real node now |
|---|---|---|---|
| A batch of 1,000 `UPDATE ... WHERE id >= ?` on a table of 8 MB | A row's latest version kept the whole batch of its parameter row alive | Versions are reserved, and compacted when their size has doubled | Correct after 39 s |
| A `DELETE` with 250 text calls on values of 1 MB | The evaluator of a condition with up to 256 calls had no reservation | It reserves its buffers for each batch, and retains only small ones | `RESOURCE_EXHAUSTED` |
| `SET c0 = s, ..., c999 = s` with 1 MB in `s` | Changed rows were copied before their size was checked | They are measured and reserved first, and a batch that grows beyond 16 MiB is halved | `INVALID_ARGUMENT` |

The scan's filter has no reservation either, so one that computes text is now limited to 12 expression nodes. The text conjuncts of a larger
condition are evaluated on the scanned rows.

**Cost:** Every condition counts toward `--query-memory-bytes`. A batch of 300 range updates took 14.3 s, against 11.0 s in an earlier build, and one
`UPDATE` of a million rows 2.3 s against 2.1 s (one run each, on a loaded machine).

**Not changed:** A mutation's decoded expressions, keys and arguments are not reserved. Only the limits on its encoded size and on concurrent
statements bound them.

**Test:** `MutationMemoryTest`. Two of its tests fail without the fix. That of range updates fails if the compaction is removed, but not on the
earlier code, which reserved nothing. `StatementRecordsTest.updateThatMultipliesSizeOfEveryRowIsAppliedInSlices` covers the halving. The filter's
limit has no test.
