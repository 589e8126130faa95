# Tests that were changed after a failure

Each change was reviewed from its diff by someone who did not make it. No benchmark was run again for this review. The last reviewed commit is in the heading of the last section.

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

## From 0.3.0 to 0.4.0

These changes had no independent review when they were released. A model that made none of them judged them later. Its restorations are reviewed in the last section.

| Change | Verdict |
|---|---|
| 303aeb8a `BacklogAudit` compares the top of a stale node's range | **Weaker, and restored in part.** That range, up to the node's whole free room, also hid too low a figure of any other node. A stale node may now lack only the rows acknowledged since its last current status, and each node must report at least its own delta files (`BacklogComparisonTest`). The exact figure that 0.3.0's audit demanded of a cut-off node is an open bug |
| 303aeb8a rewrote the expected failure `GroupLogTest.partitionedOwnerReportsAllAcknowledgedRows` to pass | **Restored** as an expected failure, beside the test of the range |
| c71f81bc, 98e40351: the demo, which kills an executor, starts two instead of one | **Restored.** With one, it passed 3 of 3 runs on two cores. The sale then meets the backlog bound while the executor is replaced, and the write p99 is 4 to 5 s |
| 27038f8b: `NO_PINNED_FILE_DELETED` exempts staged files | **Restored.** A coordinator aborts by deleting them, so a reader pins none. But any deletion was accepted. Now the commit must be closed, or its coordinator's lease revoked |
| 27038f8b, de10817e: it exempts outputs in shards with a table edit, and those of resumed jobs | Both exemptions are gone since 20fdd70c, which fixed the product. One remains: an output that never was live, of an earlier epoch, and of no job that its reader has |
| 27038f8b: a read may get `RETRY_LATER` | **Restored.** Any node could refuse any read. Now only the node with too little memory may, in the seeds that have one |
| de10817e: credit ends when the stored room is 0 in rows and bytes, instead of in rows | **Narrowed.** A stored room of 0 rows stands for at most two, so only an entry of up to two rows is accepted |
| 89cf23d7: an entry without rows needs no credit | As strict: it adds nothing to the backlog, and table edits must pass at the bound |
| 49ba16e5: the network duplicates no commit call | Acceptable: a refusal relies on it, and `GrpcChannels` disables gRPC's retries. Clients' repeats and late calls remain |
| 93ae1c31: the simulated client ignores an acknowledgement after it has sent a repeat to another stream | More lenient, and acceptable: only the upgrade to format version 4 changes a stream, and no node runs across it |
| f026dcee: one more poll before the final merge check | As strict: the same end state is required |
| 81aad931: the key index may take 18 bytes a row instead of 17 | **Weaker,** and it stays: it is the cost of a new layout, which the changelog states |
| d6d0091a: a drain test queries before it asserts the owners | **Weaker** as 9a0ba501 is: a drain returns at the release, and not at the next claim |
| c9f7edbc, 972dc84c, eec738c8: timing of `RaftRequestHandlerTest`, `TenantIsolationTest` and `IngestStreamTest`; f1da3c9e, 4cf14725, 53766d56 | An earlier audit by reading found no weaker assertion. Not reviewed again |
| Eleven test classes and 32 safety rules were deleted with the mechanisms that they covered | That audit read a sample. **Nothing maps them to successors** |

### The 13 simulation failures that were put down to errors of the checks

Their seeds and outputs were not kept, so **they cannot be listed or replayed one by one.** The history has these seven changes that made a check accept more,
from the first simulation of statements as commit records to the release. Which failure led to which change is not known.

| Commit | What the check had reported, inferred from the diff | Error of the check? |
|---|---|---|
| 89cf23d7 | An entry without rows had no credit | Yes |
| 27038f8b | A staged file was deleted while it was read | Yes, but the exemption was too wide |
| 27038f8b | A read got `RETRY_LATER` | Yes, but the exemption was too wide |
| 27038f8b, de10817e | An install that was being prepared read a deleted output | **No.** The product did not pin it; 898a142c and 20fdd70c fixed that. No wrong answer was seen |
| de10817e | An entry was logged at a stored room of 0 rows | Yes, but the exemption was too wide |
| f026dcee | A shard was not fully merged, directly after its last swap | Yes |
| 93ae1c31 | A repeat in another stream followed the client's next write | Yes: the product has no such history |

### Reproductions whose trigger no longer exists

| Case | Successor |
|---|---|
| `log/missing_ledger_blocks_shard` | `request_index_cases.py lost-runs` on real processes; `DeduplicationIndexTest.lostProducerRunRefusesNewProducerAndBlocksNoQuery` and `namesLostObjectUntilItIsRestored` |
| `cross_cutting/expired_request_id_discards_rows` | `request_index_cases.py expired-id`, which also requires that the id expires; `LedgerExpiryTest.statementWithExpiredIdStoresTheRowsThatItReports` |

## Since 0.4.0

Independent model testers judged these from their diffs, and ran none of the tests.

| Change | Verdict |
|---|---|
| 845511d4 `bin/test`: requires PostgreSQL and psycopg | Stricter |
| 845511d4 `QueryGenerator`, `NestedQueryGenerator`: `1e0` becomes `CAST(1 AS DOUBLE)` | As strict for `DOUBLE`. These generators no longer use those exponent literals |
| 845511d4 `StatementTest`, `DecimalDigitsTest` setup: `1e0` becomes `::DOUBLE`; four new cases | As strict: the expected values are unchanged |
| 845511d4 `DecimalDigitsTest.exponentLiteralIsDoubleElsewhere` deleted | Follows the changed rule V6, but is weaker: `id * 1e30 * 1e30` had to keep its value, and products of small literals now become 0 unnoticed (find `small_product_becomes_zero`) |
| 99869aab `PostgresComparisonTest`, `ExactValuesTest`, `compare_psycopg.py`: new cases, and `+00` in fixture times | Stricter |
| 7586f389 reference connection with `prepareThreshold=0` | As strict: only the reference changes, and the node still uses named statements |
| 7586f389 `DIGIT_LIMIT_ERROR` accepts "more than the limit of 38 digits" | Slightly weaker. Besides constant products, the pattern accepts the refusals of `WideNumbers.checkNotMixed` (find `float_values_with_nan_are_refused`). They count toward the bounded share of refusals |
| 76071ccc `StatementSplitterTest`: splits each script at every part length | Stricter |
| d8371c9d `LoadFilesTest`, `FileStagerTest` | Additions only |
| 09d1f875 `PostgresProtocolTest`: `BEGIN ... SERIALIZABLE` moves to its own test | Stricter: still 0A000, and now also 25P02 and the row count |
| 09d1f875 `PostgresProtocolTest`: `ROLLBACK TO s` (0A000) becomes `ROLLBACK TO other` (3B001) | As strict: the refusal was the bug, and new tests cover the rollback |
| 09d1f875 `InMemoryWarehouse`; 180c335b `TestGroup` | Support code; no assertion changes |
| f4dafe68 `RowRemovalTest`: the tombstone without a version fails at `deleteRow`, and at the node through `ingest` | As strict for the node, and adds the client's check. It drops this test's assertion that `close` throws after a refused batch (C9), which `BatchWriterTest` still covers |
| 9e251b70 `InMemoryQueryRunner`, `EngineGroup`, `QueryLifecycleTest`; be7e8c66 `QueryLifecycleTest`; 68f4a6a6 `SenderFenceTest`; 1f53eb62 `StatementRecordsTest`, `InMemoryWarehouse` | As strict: signatures only |
| 35bd551a `InMemoryWarehouse`, `TestGroup` | As strict: the fake follows the new interface, and the new field keeps the default |
| 136c193a `AnnouncedColumnsTest`, `CatalogImportTest`, `OutdatedReplicaTest`; 1fc351fa `DamagedLogTest`, `MissingCatalogTest`; 0561869c `ModuleBoundariesTest` | Stricter: added cases. None covers a type that depends on `now()` (find `announced_scale_fails_clock_query`) |
| 6ee5264e `RevocationTest`, `SystemRelationSnapshotTest`, `TenantCatalogTest` | As strict: formatting, an extracted helper and added cases |
| 51346edb `LegacyStatementsTest`, `RetriesTest`, `InMemoryWarehouse` | As strict: a new parameter and an added case |
| 51346edb `RequestLedgerTest.completesRequestThatOnlyOneShardApplied`, replaced by three tests | As strict together with `LegacyRepeatTest.ingestCommitsOnlyRowsOfOtherShardsAtAnySize`, because the rule has moved to the frontend. No simulation covers the new filter |
| 51346edb `RequestLedgerTest.nextOwnerReplaysBatchWhoseLedgerLookup...` | Acceptable: the trigger is now a damaged run during replay instead of a held read, and it keeps its `@DetectsRemoval` |
| 51346edb `LedgerExpiryTest`: the two tests of format version 1 | Slightly weaker: they assert the ledger's answer, and no longer the stored rows. The expected failure remains one |
| 51346edb `LedgerExpiryTest`: the tests that used `appendRowDirectly` | As strict: the row comes from a slot of format version 4, and one assertion is added |
| 40f8071f `LedgerExpiryTest.idInShardLedgerDropsNoInsertThatReadsATable`, replaced | As strict together with `ownerDropsNothingThatLeaderHasLogged` and `LegacyRepeatTest.insertThatReadsTableMatchesOnlyFormatVersion1` |
| 40f8071f `DeduplicationIndexTest`; 4dffe895 `LegacyRepeatTest`; be7e8c66 `GroupQueryRunnerTest` | Stricter: added cases and extracted helpers |
| bac78a26 `UserCommandsTest`, `LoadRerunTest`, `BackpressureRetriesTest` | Stricter: two `@ExpectedFailure` marks are removed, and cases are added |
| Tests and checkers pass a key to `encodeMessage`, or use `encodeVersion4Message` and `FENCE_BYTES` (f5efb8f2) | As strict. Version 4 objects keep the earlier rules' removal tests meaningful |
| `LogChecker` follows a record edit once both objects hold it | As strict. The check of a deletion is stricter, because the trim must be in both objects |
| `BucketChecker`, `BucketAudit` know `leader.copy`; `BucketChecker` excuses no log object while the record is damaged | As strict |
| Random `LogDamage` damages one record object permanently and allows no error | Stricter for one object. No seed now loses or rolls back both; only scripted tests do (`OUTDATED_STREAM_RECORD_IS_REFUSED` from SEED to TEST). Acceptable |
| `LogDamageTest`: record tests lose the copy too; the half-fenced slot must survive; expected failures became tests | As strict or stricter |
| `LogRollbackTest`: the expected failure that demanded a refusal is replaced | Another criterion, and sufficient for B1: the acknowledged write is served, or the shard fails and the log keeps it. `failsShardWhoseManifestWouldSkipWrites` accepts a permanent failure, which the README's known issues should keep |
| `LeaderFenceTest.replacedLeaderReportsNoRollback...` takes next_slot from the log | As strict: same assertion, and still `@DetectsRemoval` |
| `FullStoreTest.deletesTruncatedFiles...` first waits for a deletion | As strict: setup only |
| `LogReplayTest.gracefulMove...` waits 1.5 s | As strict: same assertion over a longer period |
| `ShardTableTest.verificationFindsTheIntactKeyIndexOfAnotherFile` uses unsalted files | As strict for the verifier. `LostCacheWriteTest` covers salted files |
| `ShardTableTest`: `KeyMemory` to `BaseFileMemory` | Slightly weaker: the same lower bound now applies to a larger estimate. Harmless while key bytes dominate |
| `AttemptTest`, `JobGrpcServiceTest` expect version 5; `DamagedInputTest`, `LostCacheWriteTest`, `ModelShard` | As strict, with added cases |
| `BulkCommitTest` helpers moved to `BulkScenario` | As strict: a comparison of lines shows no removed assertion |
| `UNAPPLIED_BULK_ENTRY_STAYS_IN_LOG` moved to the commit-record test | As strict: the rule now guards only that record, and the begin test keeps its assertions |
| `readsLaterRowsWhileMergeReplacesTheirFile` uses the coordinator's loop | As strict: same final assertion, and the commit must succeed |
| `deleted_tenant_values_stay_in_cache.py` also finds masked values | As strict: it keeps the plain search and adds one |
| `missing_log_stream_reports_invalid_token.py`: the control deletes the copy too | As strict: the trigger is unchanged |
| 50bbc4a4: FileStagerTest, write_parquet_edge_cases.py, ExactValuesTest, PostgresProtocolTest, compare_psycopg.py | Only added cases. As strict |
| 50bbc4a4: PostgresComparisonTest.DIGIT_LIMIT_ERROR | Stricter: it tolerates fewer messages. The other changes add cases |
| 18102d4c: LoadRerunTest, AnnouncedColumnsTest | Only added cases. As strict |
| 18102d4c: StatementCancellationTest expects CANCEL_UNCONFIRMED in two tests | Follows the changed behavior, and the assertions on rows remain. Weaker in one respect: no Java test now requires CANCEL_STOPPED by name (line 134 only branches on it) |
| 4c1b388e | Adds a test and changes none |
| 6ee5264e: RevocationTest, SystemRelationSnapshotTest | Formatting only |
| 6ee5264e: TenantCatalogTest | Added tests and an extracted helper. As strict |
| 35bd551a: TestGroup | The PUT rate became a field with the same default. As strict |
| 35bd551a: InMemoryWarehouse | Adapted to the new interface. Only its removed lines were read; none is an assertion |
| 0cb6df85 `WaitingCommitsTest`: second constructor argument `Long.MAX_VALUE` | As strict: no assertion changed. It does not exercise the new small-record limit |
| 0cb6df85 `RandomScenario`: draws the leader's capacity from 32 KiB, 256 KiB and unlimited | Wider. The extra draw changes what each fixed seed runs, and only a third of the seeds keep an unlimited leader |
| 0cb6df85 `ScriptedCluster`: `leaderCapacityBytes`, unlimited by default | As strict |
| 619f9094 `ExecutorWorkerTest`: the helper sets a job id | As strict: no assertion changed |
| 0cbbda78 `BacklogTest`; 7f42fcc5 `InMemoryFileCache`; 6ae21235 `AddedColumnsTest`; 1acbb91a `BatchBufferTest` | The diffs only add lines; the added lines were not reviewed |
| c8fbcc59 `AttemptTest`, `InMemoryEnvironment`, `MergerPropertyTest`, `OverlapTest`, `ShortJobLimitTest`; 619f9094 `AttemptTest`, `FakeMerge` | The diffs only add lines; the added lines were not reviewed |
| 47e12833, aaf66b5e, d34e95c4 | No existing test changed |

Four weaker ones have been restored, and only the first two of those restorations were reviewed: `DIGIT_LIMIT_ERROR`, the expressions of the deleted exponent test (`ExactValuesTest`), the stored rows of
format version 1 (`LegacyRepeatTest`), and a confirmed cancellation (`RunningStatementTest`). The new phase in `ScenarioSequenceTest` has had no review.

## From 810c906e to 75bb5450

An independent model tester judged every changed test from its diff, and ran none. All but these are as strict or stricter.

| Change | Verdict |
|---|---|
| 014592ea `LostCacheWriteTest.refusesStoredObjectOfAnotherFile` | It had lost its unsalted file. Restored |
| 80d783b2 `SimulatedNode`: refusals of an assembler were exempt from `NO_APPEND_OF_REVOKED_NODE` | Narrowed to an assembler's return of a record |
| 80d783b2 `SimulatedNode`: a receiver reads a peer's lease at its first call | More lenient. It now does so for half of the peers |
| bfb4329e `BucketChecker` compares a bulk commit's rows once its overlap is flushed | Necessary, and **slightly weaker:** no seed has to reach that, and 3 of 400 did |
| 8347bd35 `BodyStoreTest.completesShortWriteWhileLongOnesBlockAllTheirThreads` deleted | Its property was gone: three hung large writes blocked a short one. **Restored** unchanged, with a [fix](bugs/hung-large-writes-block-short-one.md) |
| 6e38bee7 `RandomScenarioTest`: the expected events may occur in 600 seeds instead of 150 | Formally weaker. Every further seed is checked too |
| e2282469 `SimulatedStatement` releases its priority after a failure | More lenient, and what a node does |

The restorations of `LostCacheWriteTest` and `SimulatedNode` were reviewed later, and are as strict as they say.

## From 75bb5450 to 34e13038

A model that made none of these changes judged every changed line of an existing test, checker or workload from its diff. Removed `@ExpectedFailure` marks, added cases and new signatures are not listed.

| Change | Verdict |
|---|---|
| 601b6806 `ReplicaTest`: a body that is damaged on all servers gives `CORRUPT_DATA` instead of `UNAVAILABLE` | As strict: that was the bug, and a new test keeps `UNAVAILABLE` while a holder is down |
| 601b6806 `PoolRecordsTest` expects no reservation instead of an empty message | As strict: the message now has a version |
| dc88438b `LimitsTest` drops the 40 nested `NULL IN` | Stricter: `DeferredErrorTest` requires their result and a linear plan |
| 0a01975e `SnapshotTrackerTest`, `QueryInFlightTest` | As strict: the former expected failure passes at its old size, and a larger one replaces it. The cancellation test has eight times the rows, to still reach the limit |
| 7622978c `BacklogTest.keepsReserveWhileLeadersHoldCredit`, an expected failure, deleted | Stricter: `CreditTest.keepsReserveWhileLeaderHoldsCredit` passes with a real leader |
| 7622978c `AtomicAdmissionTest`: a statement of 950 rows instead of 900, and another rule | As strict: it must still exceed the room, which is larger, and `CreditTest` detects the former rule's removal |
| 7622978c `InstallStepTest` fixes the delay of background tasks at 10 ms | **Slightly weaker:** the same ranges, but no delayed task. The range of the total has no margin for one |
| a3e1c8f4 `RepeatedDropTest` waits 2 s for an install instead of 1 s | **Slightly weaker,** and it stays: the simulated node itself delays a task by up to 1.5 s. The limits on the whole merge are unchanged |
| a3e1c8f4 `TableEditTest`, `PartitionDropTest`, `AttemptChecker`: a merge's result is accepted after a partition drop | Follows the fix. The rows are still compared, and a truncation still fences |
| 20fdd70c `FILES_EQUAL_REFERENCE` lets a manifest lack rows whose drop is logged after its position | More lenient, as the fix needs: only for those rows, and only after the store has refused a flush. No earlier seed has that fault |
| 20fdd70c, 8ee19fde: two exemptions of `NO_PINNED_FILE_DELETED` are gone, and a bulk commit's rows are compared before its overlap is flushed | Stricter. That also restores bfb4329e |
| bd235780 `LogRollbackTest` finds the kept rows in an archive instead of their slot | Stricter: it compares their content, and restarts the owner |
| 74ff76ef `BulkCommitTest`: the bulk commit with a conflict is a statement instead of an ingest | As strict: an ingest no longer conflicts with a statement, which `BLIND_BULK_COMMIT_IGNORES_STATEMENTS` guards. The feed's row now wins, as documented for statements |
| 74ff76ef `LeaderFairnessTest` expects `KEY_CONFLICT`; `StatementClient` makes a tenth of its statements transactions; statements end after 5 min | As strict or wider. `PROGRESS` allows only 2 min. The new draw changes what each fixed seed runs |
| 43bb2e4a `PREFETCH_REQUIRES_LIVE_FILES` is detected by a test instead of a seed | As strict |
| `SlotAssemblyTest` keeps recording requests after a release | As strict |
| 97f1e808 `StatementClient` accepts late results, runs two attempts at most and cancels the rest | **Weaker** for the existing seeds, whose `PROGRESS` check it spared the trigger of an open bug. **Restored** for them. The new negative seeds keep it, and so do not show what abandoned attempts cost bulk commits: 85 of 1,500 had failed with them |
| `CallMemoryTest` waits 2 s for the client's buffers, on the production listener; `QueryInFlightTest` stops all nodes at once; `TableMemoryTest` has five times the rows | As strict or stricter. The smaller overlays need more rows to reach the same limit |
| e780e676 `SharePropertyTest`: the total may exceed the limit, and the bound, by 0.012% for each tenant beyond three; a takeover exceeds the limit by at least 1%; an idle tenant's write can be smaller | **Weaker, and restored** by reverting that commit |
| 7c429480 `ReplicaTest` waits for a restarted server; `WriteProgressTest` allows a feed 1 s instead of 2 s | As strict, and stricter |
| `WriteLoops` also accepts a missing input of a job that it plays | More lenient: it does not check that the job was abandoned. The seeds check such deletions |
| db5f1bee `WriteThrottleTest` and 03d35a74 `TenantChangesTest` deleted | Their code is deleted too |
| `GroupQueryRunnerTest`, `QueryLifecycleTest` and `ScriptedCluster` since c9f7edbc | As strict: helpers, signatures, and parameters whose defaults keep the old behavior |
| `RequestLedgerTest` and `BulkCommitTest` since c9f7edbc | The verdicts above hold. Each rewritten test still has its `@DetectsRemoval`, which shows that it forces its order |

## From 34e13038 to 8611b6da

Another model, which made none of these changes, judged them and the restorations of the previous two sections from their diffs, and ran nothing. Added cases are not listed.

| Change | Verdict |
|---|---|
| aeafac44 `BacklogAudit`, `GroupLogTest` | Stricter than 0.4.0, and still **weaker than 0.3.0.** The allowance of a stale node counts the rows of the whole group, so it can hide unflushed rows that another node omits |
| 60a5f6c5 the demo's executor | As strict: the workload equals the one before c71f81bc |
| 4d4b04b2 staged files | Stricter than 0.4.0. The bulk commits of statements and of blind writes both pin their files |
| 4d4b04b2 `RETRY_LATER` for a read | Restored for the seeds, with the same draws. In a scripted test, the invariant still lets any node refuse |
| 4d4b04b2 `LogChecker` | Stricter than 0.4.0, and slightly weaker than 0.3.0: the two rows apply to each entry, and not to their sum |
| 5da9d30f `StatementClient` | As strict as before 97f1e808 for seeds from 0 on: they limit and cancel no attempt |
| b9c69e96 `BodyStoreTest` | As strict: it is the deleted test. No mistake was found in its fix |
| cdd4bf55 `tools/promise-check` | Stricter. No limit changed, and every earlier fault and scenario remains a default. A register's rows in two tables are added, where one used to replace the other |
| 64e7339b `SharePropertyTest` | As strict as before e780e676, with one more test. That test has no takeover or oversized write, after which minimum shares can still exceed the bound |
| b8cd3657 `TransactionConflictTest.commitsRowsWithoutKeyHashesAlthoughFeedHasAddedMatchingRow` became an expected failure, without its sum into another table | **Weaker,** and it stays: the behavior that it required [lost a feed's writes](bugs/revalidated-transaction-overwrites-feed.md), and was never released. No mistake was found in the revert |
| 4361b605, bcc2fe02 `TestGroup` | As strict: two fields whose defaults are the former constants |
| `ReplicaTest`, `TestGroup`, `GroupQueryRunnerTest`, `QueryLifecycleTest`, `BulkCommitTest` since c9f7edbc | Each change has a verdict above |
| `BacklogTest`, `RandomScenarioTest` since c9f7edbc | The verdicts above hold. The rest is as strict: a new signature, a removed `@ExpectedFailure` (aba30cc0), added cases and more expected events |

The review found one mistake in the product: since b8cd3657, a group's only member refused a write just below half of its bound while almost half was in use, but admitted a larger one. 8611b6da fixes it, with a case in `BacklogTest`.

## From 8611b6da to d3fcd664

A model that made none of these changes judged them from their diffs. Added cases are not listed. No benchmark check, workload or file of `tools/promise-check` changed.

| Change | Verdict |
|---|---|
| 250da376, 26b36b9a, 61741925, 7ad61645, b9e69c36: an expected failure passes in each of `FullStoreTest`, `WriteProgressTest`, `BacklogIsolationTest`, `PoolPartitionTest` and `MemoryManagerTest` | As strict: each keeps its workload, limits and assertions, and the product changed. That of `MemoryManagerTest` also passed with a design that failed on real processes, so `ShareClaimTest` and `ClaimedShareTest` are needed beside it |
| 7f00028b `AbortTest.assignsOnlySlotToWaitingTenant`, an expected failure, rewritten | Stricter: the slot must be assigned within 30 s instead of 120 s. What remains of the bug has a new expected failure |
| 7f00028b `AbortTest` loses the case that a pool of one slot aborts nothing | As strict: that was the bug. `completesLongMergesOfMoreTenantsThanSlots` requires the progress that the case protected |
| 250da376 `EARLY_DROP_KEEPS_SEQUENCES_OF_REPLAY` guards the new mechanism, and its test has another name | As strict: the test's body is unchanged |
| bd1841f2 `FaultInjector` kills refused owners, and `STABLE_SEQUENCES` is new | Wider. The new draw changes only negative seeds with a refused flush. In 80 seeds, refused owners survived 19 of 48 swaps, so the former case remains |
| 82039c97: cheaper `BucketChecker`, `BucketFileCache`, `InMemoryObjectStore` and `VirtualEventLoop` | As strict: no check is skipped, events and listings keep their order, and the product still gets copies |
| 3b5c1f4e `RandomScenario`, `ScriptedCluster` | 3841f170 reverts that commit exactly, with its tests |
| 8a75fe2f `UserCommandsTest.otherScriptOfSameProducerStopsAtFailedQuery` | Stricter: a change that both scripts share now precedes the one that differs |
| b16262b7 the same test no longer requires a rerun to pass a query that fails on its rows | **Weaker** in that point, and it stays: skipping such a query [lost rows](bugs/sql-continues-after-failed-query.md), and was never released. The test now covers an interrupted earlier run too, and `rerunOfScriptPassesQueryOfRenamedTable` is unchanged |
| `GracefulStopTest`, `PoolPartitionTest`'s scheduler, `EntryPoints`, `StoredClusterTest` | As strict: an extracted helper, a field whose default keeps the old answer, one more call and one more format version |

The same model then worked on the three incomplete restorations of the previous section. That has had no review.

| Check | State |
|---|---|
| `RETRY_LATER` for a read | **Restored:** no node of a scripted test may refuse one |
| `LogChecker` | The two rows now apply to the sum of a shard's entries in a slot. They cannot apply to several slots, because a report renews such a credit without a change of the stored room |
| `BacklogAudit` | **Still weaker than 0.3.0.** An allowance for each node needs the acknowledged rows of each shard, which the benchmark does not count |

## Up to 4c405ee6

Reviewed by reading, by a model tester who wrote none of them.

| Change | Verdict |
|---|---|
| `PeerIdentityTest` ignores a probe's `pool_contact` | Not weaker in substance: both refusals and the other fields are still asserted, and that field depends on timing |
| d1ac2a6e: the simulation's last merge waits for the end of a reservation | As strict: the assertion and its time limit are unchanged. It does not wait for a `bulk_overlap`, which can at worst give a false failure |
| 4c405ee6: only a result of the manifest's epoch explains an install | Stricter |
