# A DELETE with a subquery removed a row that was written after its snapshot

Found by a model tester. Fixed.

**Symptom.** A feed inserts an order, its customer, and the order again. `DELETE FROM orders WHERE customer_id NOT IN (SELECT id FROM customers)` beside it lost 66 of 608 acknowledged orders, with no fault.

**Cause.** The owner compared only the values that the subquery depended on, and the second order had the same `customer_id`.

**Fix.** Before its query, the statement reads each shard's last sequence. The owner skips a row that it would change if the row's sequence is higher, and the statement evaluates it again. A row keeps its sequence through merges and takeovers, so the owner holds no state for this. It costs one more round trip to the owners.

| Option | Result |
|---|---|
| Compare every column | Misses a rewrite with equal values |
| Leave a rewritten row alone | Right after a blind write, but a concurrent UPDATE would cancel the DELETE. The owner cannot tell the two apart |
| Skip rewritten rows in every statement | An UPDATE that reads its own table cannot be evaluated again once another shard has applied it. It would end with `PARTLY_APPLIED` where `ConcurrentMutationsTest` requires success, and a feed could starve any UPDATE |
| **Skip them in every DELETE, and in the first ten evaluations of the other UPDATEs** | Chosen. The remaining UPDATEs behave as in 0.3.0 |

**Test.** `ConcurrentMutationsTest.evaluatesAgainForRowRewrittenWithEqualValues`. All eight cases fail without the fix.
