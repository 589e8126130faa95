# Tests that were changed after a failure

Each change was reviewed from its diff by someone who did not make it. No benchmark was run again for this review.

## Before 0.2.0

| Change | Verdict |
|---|---|
| 389e4b6c: the promise checker accepted `INVALID_ARGUMENT` for the repeat of a batch from before an upgrade from 0.1.0 | **Restored.** It is the violation `duplicate_refused_after_upgrade`, so a run across that upgrade fails for as long as the limit exists |
| 53360e76, 389e4b6c: the checker repeated every refused write, and `reused-names` sends its definition changes with an eighth of the timeout | **Restored** by `refused-writes` and `refused-versions`, which repeat nothing. The short timeout stays: with 40 s, the change would end only after the partition that it must overlap. So `reused-names` does not see an error that a partitioned node sends after 5 s; `definitions` still does. Each fault still occurs once in a run, and without TLS |
| ce3ba4bd: the backlog bound of `full-size-node.json` rose from 2M to 20M rows | **Weaker.** Nothing checks a takeover of 300M rows at a bound of 2M. It would probably still refuse writes: the one later takeover reached a backlog of 7M rows. Refusal at the bound is the promised behavior, and 20M is the default, so the change stays |
| 6fc9ac0b, df0c668e: `bench run` can check a sample of the aggregate answers, and `bench isolation` checks 1 in 50 | **Weaker** for `bench isolation`, which can miss a rare wrong aggregate; its lookups and scans are all checked. `bench run` and `bench faults` check every answer by default. No answer at 300M rows has been checked, as docs/results.md says |
| 342d4499, 52223400: `bench faults` allows a node the rows that it inherited above its bound | **Restored:** the allowance is removed. See [backlog-bound-check.md](backlog-bound-check.md) |
| b1825a24: after `bench faults` found too low a reported backlog, a replaying shard no longer counts as owned | **As strict.** The product changed and the check did not. `GroupLogTest` forces the order that the seed cannot. While a shard replays, its backlog is in no node's status |
| 299ebd9a, 2e9b50f6, 6ff67759: `bench isolation` took 6,000 samples instead of 2,000, and a longer warm-up | **The samples are as strict**, since the limit of 1.10 is unchanged. The warm-up with a backlog was weaker and is gone. What remains unchecked is a node's first installs, which the warm-up now has, and the first tenth of each window. A pass at a second attempt has less than the nominal 95% confidence |
| 8b10b2d5: the simulation accepts `NOT_FOUND` | **As strict.** It does so only if the stored manifest of that shard is marked as dropped, where the error is the right answer |
| 57b3eee5: the store contract lets a first conditional write report a failure | **As strict** for the store: exactly one body must be stored, no other write may report success, and the failure needs a counted retransmission. MinIO has no such allowance. The counter covers all of the client's requests, so a retry of another request can excuse a wrong failure |
| 57b3eee5: the blob service's test classes run one after another | No assertion or timeout changed. They no longer show how timeouts of 350 and 500 ms behave with twelve servers in one JVM, which no deployment has |
| 9a0ba501: `NodeGroupTest.verificationHasOneCallPerShard` runs a query after its drain | **Weaker** in one point: a single verification call directly after a drain need not succeed. A drain returns when the old owner has released its shards, the call then gets the retriable `UNAVAILABLE`, and this test's client has retries turned off. Its assertions are unchanged |
| 4e1c9290: `bench fairness` runs 3 trials a core at once instead of 10 | **Weaker** as a default on fewer than 20 cores; each trial and its limits are unchanged. The published run passed with all 60 at once on 12 cores. Ten a core has not been shown to pass |
| The Kubernetes check compares with the last pool size before the sale instead of the largest | **Weaker** by the letter: the pool may be large during the preload. The old condition failed a pool that rightly grew for the preload's merges |

## Since 0.2.0

Every test, checker or workload that lost or changed a line was compared with 63109b80. Changes that only follow a signature are
not listed.

| Change | Verdict |
|---|---|
| `RetriesTest`: two statements that skipped a row now expect `PARTLY_APPLIED`, and a repeat after `DROP TABLE` its first row count | As strict. They asserted the old behavior, and the checks of the rows are unchanged |
| `RetriesTest.interruptStatement` fills the backlog before the statement's record for every statement | As strict: every statement now has a record |
| `JdbcTest` expects two scans for a batch of updates instead of one | As strict for the results. It records a cost: the batch is checked before it is applied |
| `RecoveryGateTest` needs a report from every other server | Stricter |
| `JdbcDriverTest` no longer expects `setNetworkTimeout` to be unsupported | It is supported, and `SilentNodeTest` tests it |
| The test of `StatementSplitter` moved to its own class, with a longer statement | As strict |
| `FileStagerTest`: text that only starts with `PAR1` is no longer expected to be an invalid Parquet file | Two inputs that resemble Parquet more closely replace it, because such text is now read as CSV |
| `MergepoolClientTest` matched only the start of one error message, which has a new suffix | Restored: it matches the whole message |
| `StatementStoreTest` lists only `statements/` | As strict for records and parts. The store also keeps one permanent object beside that prefix |
| `EngineGroup.waitUntilIdle` also waits for queries of peer links | Stricter |
| `GrpcListenerTest` expects the oldest waiting connection to be closed instead of the newest | As strict: it also checks the number of open connections |
| `PlacementTest` follows the balancing in steps | As strict. The prediction that one test covered no longer exists, and the test of a member that left is part of another |
| `MutationConflictTest` holds the log while two statements are evaluated | Stricter: it forces the conflict |
| A timeout in `NodeGroupTest` rose from 120 to 180 s, `TestGroup` gave a restarted node an empty cache, and `GroupLogTest` accepted a range of rows | **Restored**, all three |
| The storage module's `RandomTable` always had a partition column | Restored. Only the test of partition drops has that column |
| The simulation's removals follow the changed code | Every rule of 63109b80 remains |
