# What the simulation found, and whether it can find anything

All figures are simulated. [docs/internals/simulation.md](../docs/internals/simulation.md) describes the method.

## Bugs

The first 1,500 seeds passed on the first run. That said more about their number than about the code.

1. **A revoked lease came back.** 7 of the first 60,000 seeds. A node's first lease write landed, its response was lost, and
   the group revoked the silent node. The node then read a revoked lease and took it, as a standby scheduler should. Other
   nodes remember a revocation as final, so they could have taken its shards at any time, while it answered reads. A lease
   that finds its own holder id now ends. The symptom was far from the cause ("a revoked node granted an attempt"), so
   `REVOCATION_IS_FINAL` became an invariant, which fails within 600 seeds without the fix. Test:
   `endsNodeWhoseLeaseIsRevokedBeforeItsFirstWriteIsAnswered`.
2. **A takeover reported a corrupt log.** The new owner read the manifest, and the old one then flushed, trimmed its log and
   died. The log seemed to have a gap. No data was at risk, since the swap would have failed, but the claim failed with
   `CORRUPT_DATA` instead of starting again. It appeared while an unrelated rule was removed, and we noticed only because the
   failure did not fit that rule. Test: `restartsTakeoverWhoseManifestWasReadBeforeOwnersLastFlush`.

Reading the error paths to add failed cache reads to the faults showed two more, which were fixed before the simulation
reached them: a store outage during preparation discarded a finished merge, and a failed publication kept its pins forever.

A run of 50,000 seeds in one JVM also filled its heap. The engine's process-wide page cache used the file as its key, and so
kept each killed node's whole cluster alive.

## Removing the rules

In the first pass, of 600 seeds a rule, two removals went undetected. Both were gaps in the simulation:

- *Count the lease from when its renewal was sent.* Answers were checked after writes, but not when a lease became valid
  again, and pauses rarely began with a request in flight. Both changed.
- *An installing job admits no new attempt.* It needs a second `BeginAttempt` within an install. The network now duplicates
  messages, and a grant for an accepted job is a violation.

The final pass, at commit a63ae15. Seeds run in parallel, so the seed is the first to fail, not always the lowest.

| Removed rule | Failing seed | Failure |
|---|---|---|
| Acknowledge a slot only after all earlier slots | 47 | ANSWERS_EQUAL_REFERENCE |
| Apply a request id at most once | 4 | ANSWERS_EQUAL_REFERENCE |
| A duplicate waits for the original | 2 | ANSWERS_EQUAL_REFERENCE |
| A flush stores request ids | 1 | ANSWERS_EQUAL_REFERENCE |
| A takeover recovers request ids | 9 | ANSWERS_EQUAL_REFERENCE |
| A statement changes only rows that are still the latest | 10 | ANSWERS_EQUAL_REFERENCE |
| A statement counts writes in flight | 3 | ANSWERS_EQUAL_REFERENCE |
| Store log_start_slot before deleting slots | 1 | ANSWERS_EQUAL_REFERENCE |
| Trim only flushed slots | 6 | NO_UNEXPECTED_ERROR |
| Revoke only after the lease timeout and margin | 7 | NO_FENCED_RESULT |
| Revoke the lease before a takeover | 9 | ANSWERS_EQUAL_REFERENCE |
| A revoked lease is never taken again | 579 | REVOCATION_IS_FINAL |
| Fence the log | 7 | ANSWERS_EQUAL_REFERENCE |
| Read a slot that arrived before the fence | 719 | ANSWERS_EQUAL_REFERENCE |
| Never delete a fence | 44 | ANSWERS_EQUAL_REFERENCE |
| Recover only sections above flushed_sequence | 3 | NO_UNEXPECTED_ERROR |
| Keep a revoked node's log until its shards are taken over | 65 | ANSWERS_EQUAL_REFERENCE |
| Swap manifests with If-Match | 2 | ANSWERS_EQUAL_REFERENCE |
| Every claim increments the epoch | 21 | NO_PINNED_FILE_DELETED |
| A graceful move drains appends in flight | 5 | ANSWERS_EQUAL_REFERENCE |
| A graceful move flushes | 7 | ANSWERS_EQUAL_REFERENCE |
| A graceful move lists the shard as draining | 4 | NO_PINNED_FILE_DELETED |
| A read checks the lease | 2 | ANSWERS_EQUAL_REFERENCE |
| Count the lease from when its renewal was sent | 60 | ANSWERS_EQUAL_REFERENCE |
| Count the lease on the wall clock too | 29 | ANSWERS_EQUAL_REFERENCE |
| Count the lease on the monotonic clock too | 9 | ANSWERS_EQUAL_REFERENCE |
| Look for the own write after a failed condition | 100 | PROGRESS |
| Repeat a write that is not found | 3 | NO_UNEXPECTED_ERROR |
| Jobs have disjoint inputs, and install only live ones | 1 | AT_MOST_ONE_INSTALL_PER_INPUT |
| Drop a tombstone only if no outside file is older | 3 | FILES_EQUAL_REFERENCE |
| A new attempt fences earlier ones | 6 | NO_FENCED_RESULT |
| An attempt expires with its lease | 47 | NO_FENCED_RESULT |
| An attempt without progress is fenced | 32 | PROGRESS |
| Grant and renew attempts only under a valid node lease | 7 | NO_FENCED_RESULT |
| Every output exists with its checksum | 4 | NO_PINNED_FILE_DELETED |
| Row counts add up | 1 | AT_MOST_ONE_INSTALL_PER_INPUT |
| An installing job admits no new attempt | 120 | AT_MOST_ONE_INSTALL_PER_INPUT |
| A repeated report gets the same answer | 7 | REPEATED_REPORT_SAME_ANSWER |
| Never delete a live file | 2 | NO_LIVE_FILE_DELETED |
| Snapshots pin their files | 0 | NO_PINNED_FILE_DELETED |
| A fenced attempt keeps its pins | 20 | NO_PINNED_FILE_DELETED |
| A new owner waits out inherited attempts | 168 | NO_PINNED_FILE_DELETED |
| A new owner waits for draining nodes | 20 | NO_PINNED_FILE_DELETED |
| The sweep skips newer epochs | 1685 | NO_LIVE_FILE_DELETED |
| The sweep skips live attempts | 383 | NO_LIVE_FILE_DELETED |
| The sweep skips checkpoints and installing outputs | 6 | NO_PINNED_FILE_DELETED |
| The sweep skips flushes in progress | 7 | NO_LIVE_FILE_DELETED |

The 150 seeds of `bin/test` would miss five of these; run more after changing the protocol.

Some rules have no row of their own:

- The live-input check and the second tombstone check repeat what planning ensures, so each is removed together with it.
- The lease margin is removed together with half the timeout. Nothing tests the margin alone.
- The epoch filter on recovered sections is implied by the sequence filter, except for batches without rows.
- "Ignore everything after the first fence" is the end of the reading loop, and "abort on any read error" is the absence of
  an error handler. `deletesNoLogWhileManifestIsUnreadable` covers the second.

## Large runs, as published at d327972

`simulation/run --first-seed 300000 --seed-count 24000` passed at commit e257eac, run as four ranges on 4-core virtual
machines. Those seeds made 0.66M process, network and operator faults, 2.2M acknowledged writes, 0.33M installs and 9.4M
checked answers. Another run of 120,000 seeds passed at commit a63ae15, before the engine and the write path were reworked.

## Statement records and retention

The statement layer blocks on futures, and the simulation has one thread. Rewriting that layer as a state machine would have
simulated other code than runs. Each attempt therefore gets its own thread, and a pair of semaphores lets exactly one of that
thread and the simulator's run. The store and the shard calls return futures that are already done. Traces stay equal for
equal seeds, once the trace leaves out the body of a record, which has a random attempt id.

The first 3,000 seeds failed four times, all through one bug: an attempt whose own committed record named a dropped table
evaluated the statement again, on the table that had replaced it. Three new rules guard the records.

Aborted records are not simulated. An attempt that starts after an abort may replace it by design, so the reference cannot
say what a failed statement leaves. Nor are staged parts, which need more rows than the tiny backlog bounds admit.

**A removal that seemed detected.** Without the rule that a revoked lease is never taken again, the first failing seed was
1402, which was the bug above. The rule needs a first lease write that lands and loses its response. As a fault of its own,
that fails at seed 4. A removal counts only if the unchanged code passes the same seeds.

**A wrong expectation.** 3 of 102,000 seeds failed with `NO_UNEXPECTED_ERROR` at 74e7caa. A partition drop or an added column
opens its shard again, and the table had been dropped in between, so `NOT_FOUND` was right. The client now accepts that code
only if the stored manifest is dropped, and the same seeds were run again.
