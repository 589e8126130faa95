# A request that a small node can never hold gets `RETRY_LATER`

**Found by:** a model developer, and confirmed on a real node.

**How it shows:** An idle node of 512 MiB accepts an ingest of one 13 MiB batch. Every attempt with 14 to 17 MiB gets `RETRY_LATER` for the heap, and with
20 or 40 MiB for direct memory. Smaller requests and another tenant are still served.

**Cause:** A refusal is final only if one reservation exceeds two thirds of an empty pool. No pool is empty, because the process reserves fixed amounts of both.
A request also has several heap reservations, which together take about four times the size of its message.

**Fix.** The reservations of one call share a counter for each pool. A refusal is final if that sum exceeds two thirds of what the process and the
metadata leave. The test runs only after a refusal, so it rejects nothing that fits. The check of allocated direct memory now also
treats a pool as idle if it holds only this request and the fixed amount.

| Other option | Problem |
|---|---|
| Subtract the fixed amounts from a reservation's limit | It leaves the range of 14 to 17 MiB, where only the sum of the reservations is too large |
| A fixed limit on the size of a message | Dictionaries and NULLs make the decoded size unrelated to it |

**Limit.** The error precedes the log, which alone recognizes a repeat. So it does not cover an earlier attempt with an unknown outcome,
which a larger node may have applied. The former limit of one reservation had the same flaw. The Java client reports that case as `UNAVAILABLE`.

**Test:** `CallMemoryTest.givesNoRetryLaterForMessageThatIdleNodeCannotHold`, which failed without the fix.
