# A request that a small node can never hold gets `RETRY_LATER`

**Found by:** a model developer, and confirmed on a real node.

**How it shows:** An idle node of 512 MiB accepts an ingest of one 13 MiB batch. Every attempt with 14 to 17 MiB gets `RETRY_LATER` for the heap, and with
20 or 40 MiB for direct memory. Smaller requests and another tenant are still served.

**Cause:** A refusal is final only if one reservation exceeds two thirds of an empty pool. No pool is empty, because the process reserves fixed amounts of both.
A request also has several heap reservations, which together take about four times the size of its message.

**Open.** Two fixes were examined, and neither was built:

| Fix | Problem |
|---|---|
| Subtract the fixed amounts from a reservation's limit | It leaves the range of 14 to 17 MiB, where only the sum of the reservations is too large |
| Limit the sum of a request's reservations | The sum includes messages that have arrived early, and the available share depends on the metadata of open shards. An attempt could pass and its repeat fail |

Both also give a final error before the rows reach their shards, which alone recognize a repeat. A final error states that the request changed nothing, but a
larger node of the group may have applied an earlier attempt, and would complete it after a `RETRY_LATER`. According to the code, the existing limit of one
reservation has that flaw too if nodes differ in size.

**Workaround:** Send smaller requests, or give the node more memory.

**Test:** `CallMemoryTest.givesNoRetryLaterForMessageThatIdleNodeCannotHold`, an expected failure.
