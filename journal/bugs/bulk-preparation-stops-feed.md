# The preparation of a bulk commit stops a feed

**Open.** Found by the authors, and on real processes by a model tester. It came with the [grants of commit records](../bulk-admission.md), after 0.4.0.

**Symptom.** While a write above 64 MiB commits, other writes to its shards wait, and with them any write that also has rows for other shards.
After 30 s they fail and must be repeated. Queries continue. That breaks the promise that a record which waits at the leader
[delays no other](../../docs/internals/commit-log.md#admission), and can exceed the 2 s limit on write gaps.

| Workload, on a machine that was busy with other work | Longest write |
|---|---|
| 80 MB into 8 shards, beside a feed, [15 ingests](../bulk-admission.md#cost) each without and with a version column | 1.28 s and 0.74 s |
| 80 MB into 1,024 shards with a version column, beside two feeds of late rows, one run | 13.8 s |
| The same on 0.4.0, one run | 4.2 s, but the node lost its lease and writes failed |
| Simulation with a preparation of 40 s | Fails after 30 s |

**Cause.** A grant is valid only up to the shard's next entry, so `OpenBulkCommits.delaysWrites` holds back all rows from the arrival of the commit
record until the last owner has granted it. That time grows with the number of shards, the store's latency, the late rows of a table with a
version column and an uncached key index. Only the deadline of the large write limits it. One further row makes `BulkPreparer` start again:

- The copies of winning rows have the sequences that follow `flushed_sequence`, and a later row may supersede one. All are written again.
- Without a version column, the `sequence_offset` of blind rows changes with each flush, and the next epoch's table is opened again.

**Attempt.** The leader held rows back for 1 s, let them pass for 5 s, and repeated that. The simulation had a write every 100 ms, and each background task of the owner took 2 s.

| Leader | A write during a preparation of 40 s | The bulk commit, without and with a version column |
|---|---|---|
| Holds rows until the grant | Fails after 30 s | Commits 1.2 s and 5.3 s after the feed starts |
| Holds rows for 1 s at a time | Acknowledged within 2 s | Neither has committed after 120 s |

The feed starved the load, so the change was discarded. Logging the record with an outdated grant is no fix either: the owner then
flushes and compares after the record, and a full store blocks the table's queries again (`BulkAdmissionTest.endsGrantAtNextRow`).

**Design, not built.** The work must be incremental, and the last step must need no store request for each shard. Otherwise 1,024 shards or a slow
store exceed any fixed limit at every attempt.

1. Owners prepare in rounds while writes continue. A round compares only the rows above `compared_sequence`, and adds them to the table that is already open.
2. A round's copies get their sequences from a reservation in the log, as the sorted rows do from the begin record. Later rows then supersede them, and earlier rounds stay valid.
3. A grant covers a bounded number of unflushed rows after the last round, and reserves their memory. The leader holds rows back only for the exchange of grants, for at most 0.5 s.
4. The commit record's swap leaves those rows in the log. The next epoch replays them as older than the commit, and keeps the copies that they need in memory, so it needs no store space.

Steps 2 and 4 change how a replay assigns sequences, on which statement snapshots and tombstone retention depend. They need new safety rules and a change of the stored format.

**Test.** `BulkFeedDelayTest.acknowledgesWriteDuringKeySearch` and `acknowledgesWriteDuringVersionComparison` are expected failures.
`commitsBesideFeedAlthoughPreparationIsSlow` passes, and fails with the attempt. A fix must pass all three.
