# A large UPDATE without a request id got RETRY_LATER after its first part

Found by an independent model tester of the DML area. The owner was killed after the first part, and the client was told to
retry with 344,064 rows changed.

**Cause.** The router repeats a call whose outcome is unknown and reports only the last answer. A statement for one shard
waited out refusals only after it had seen a part succeed.

**Fix.** Every statement without a request id, except an `INSERT` of constants, first has its shards checked, which is where
it can be refused. From then on the node waits out every refusal, and other errors become `UNAVAILABLE`. That needs no
knowledge of which calls were lost.

Returning the ledger's progress with the refusal was rejected: the lost call may still be running on the owner, and apply
after that refusal.

**Cost.** One more call to the owner, and a second scan, for a statement on one shard.

**Test.** `UpdateExecutionTest.statementWithoutRequestIdWaitsOutARefusalThatHidesItsChange`, which fails if the node
waits out refusals only after a part has succeeded.
