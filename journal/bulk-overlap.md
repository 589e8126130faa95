# Writes beside the preparation of a bulk commit

## Problem

A feed [waited for the whole preparation](bugs/bulk-preparation-stops-feed.md) of a commit record. Each step depended on `flushed_sequence`: the offset of blind rows,
the sequences of the copies of winning versions, and the table that was opened in advance. One further row started them again.

## Options

| Option | Result |
|---|---|
| Hold rows for 1 s at a time | Built earlier. In the simulation a write was acknowledged within 2 s, but the load had not committed after 120 s |
| Log the record with an outdated grant | The owner flushes and compares after the record, so a full store blocks the table's queries |
| Prepare once beside the feed, and hold rows only for the rest | Not built. The rest is still several store requests for each shard |
| Prepare in rounds, with sequences reserved in the log for each round | The earlier design. Not built: it needs the replay below too |
| **Suspend the flushes, and replay the later rows after the commit** | Chosen |

The steps depend only on what is flushed, and nothing requires a flush for some seconds. The leader therefore holds nothing back, and a grant lasts as long as the attachment.
Correctness does not depend on the suspension: after an unexpected flush, the owner compares the versions again, as for a record of format version 4.

The replayed rows get new sequences, above the bulk rows that they precede. The version filter restores the order, because it leaves out each row that would lose.
No statement keeps an old sequence, since the commit conflicts with every statement on the table.

`HiddenVersionWriter` reserved 40 MiB for each shard, so few shards were compared at a time. It now reserves by the size of the shard's sorted rows, from 1.25 MiB, and 16 shards of a commit work at a time.

## Measurements

80 MB into one table, beside two feeds of 50 random keys per write, half of them late, and a loop of lookups. Two nodes, an executor and a blob server shared two
saturated CPUs of a busy machine, with the C1 compiler only. After each run, one position of the load in each feed's order explained every row. In seconds:

| Table | Version | Load | Longest write | Longest lookup |
|---|---|---|---|---|
| 8 shards | With the hold | 7.2 | 0.6 | 0.5 |
| | Now | 10.4 | 0.4 | 0.6 |
| 1,024 shards, version column | With the hold | 67 | 25.2 | 7.7 |
| | Now, two runs | 107, 111 | 7.1, 6.1 | 8.0, 10.1 |
| 1,024 shards | Now | 60 | 1.1 | 12.4 |

The writes of 6 and 7 s were in the first 25 s of their loads. None in the last 75 s took more than 1.9 s.

The machine's load average was 25 to 107 during these runs, so the load's duration is not comparable between them. Whether it has grown is open.

## On an overloaded owner

Three further runs with 1,024 shards and a version column did not commit. The causes are inferred from the errors and the code, and only the first has a test.

| Run | Probable cause | Change |
|---|---|---|
| With a profiler: "no node serves shard" after 30 s | The owner often fetched more than 0.5 s late, and each such refusal counted toward the sender's timeout | A commit record waits 5 s for a silent owner. `commitsAlthoughOwnerIsOftenSilent` fails without it |
| With a profiler: a node lost its lease | The 40 MiB had also limited the comparisons that run at once | At most 16 steps at a time |
| With those two changes: no commit after 250 s | A preparation ended 400 ms after its last demand, while the record was sent again. The feed's rows were then flushed, and every step repeated | It lasts 2.5 s, and a shard that is behind still renews it. A refused record is repeated after 3 s instead of 1 s |

One run with all three committed after 191 s, with the right rows. Its longest writes took 8.2 and 7.3 s in the first 25 s, and then 2.1 s. The longest lookup took 18.3 s, at the commit.

## Wrong guess

An owner seemed not to need any entry before it starts. Its one flush then missed acknowledged rows, which four scripted tests showed. It now waits for the committed slots once.

## Limits

- The shard's rows stay in its backlog until the commit, so a fast feed beside a long preparation can meet backpressure.
- A preparation still starts again if its owner gets no demand for 2.5 s.
- Queries wait while the shards are opened again, which now includes the replay.
