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

`HiddenVersionWriter` reserved 40 MiB for each shard, so few shards were compared at a time. It now reserves by the size of the shard's sorted rows, from 1.25 MiB.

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

## Wrong guess

An owner seemed not to need any entry before it starts. Its one flush then missed acknowledged rows, which four scripted tests showed. It now waits for the committed slots once.

## Limits

- The shard's rows stay in its backlog until the commit, so a fast feed beside a long preparation can meet backpressure.
- Queries wait while the shards are opened again, which now includes the replay.
