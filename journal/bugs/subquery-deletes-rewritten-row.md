# A DELETE with a subquery removed a row that was written after its snapshot

Found by a model tester. Fixed.

**Symptom.** A feed inserts an order, its customer, and the order again. `DELETE FROM orders WHERE customer_id NOT IN (SELECT id FROM customers)` beside it lost 66 of 608 acknowledged orders, with no fault.

**Cause.** The owner compared only the values that the subquery depended on, and the second order had the same `customer_id`.

**Fix.** Before its query, the statement reads each shard's last sequence, which costs one round trip. A row that it would change, and whose sequence is higher, is left alone if a blind write wrote it: the statement is then ordered first. If a statement wrote it, or the owner no longer knows, the row is evaluated again.

| Option | Result |
|---|---|
| Compare every column | Misses a rewrite with equal values |
| Leave every rewritten row alone | A concurrent UPDATE would cancel a DELETE, or another UPDATE's increment |
| Evaluate every rewritten row again | Built first. It lost no order, but ran 11 cleanups in 20 s instead of 30. A model tester then showed that a feed of the selected keys starves it: 11 of 14 statements failed, where all 64 succeeded at 0.3.0. UPDATEs gave up the check after ten evaluations, and so still overwrote 9 of 374 orders |
| **Tell blind writes from statements** | Chosen. The owner keeps the last 256 ranges of blind sequences |

**What remains.** A row that is left alone is not counted. The sequence is read before the snapshot, so the row may be a new one, and counting it would report a deletion that no order explains. After ten evaluations, or if it reads its own table of several shards, a statement applies to another statement's row as in 0.3.0.

**Test.** `ConcurrentMutationsTest.keepsRowRewrittenWithEqualValues`.
