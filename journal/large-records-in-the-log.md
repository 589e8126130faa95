# Large records beside small ones

**Result. A record of 40 MB delays other writes less, but still for its upload.** Fetching its section in parts was built, showed no gain, and was removed.

## Problem

In the promise check [on separate machines](promise-check-runs.md#on-separate-machines-before-the-release), writes often stalled for 1.4 s, and queries for 0.8 s directly afterwards. The writes
through one node had begun to wait a second earlier. A large record blocks others in three places:

| Step | Who waits |
|---|---|
| Sender to leader, in the stream of all commit records | That sender's writes |
| Leader to store, in a slot that precedes all later ones | All writes of the log stream |
| Leader to owner, in that owner's only fetch | All queries and grants of that owner |

## Options

| Option | Verdict |
|---|---|
| **A stream of their own for records above 1 MiB** | Chosen |
| **No early hedge or duplicate of a slot above 4 MiB** | Chosen ([record](bugs/large-record-stalls-small-writes.md)) |
| Fetch a section above 4 MiB in parts, between which other shards are served | Built in `3b5c1f4e`, and passed 600 seeds with parts of 300 bytes. The longest query gaps overlap, and short ones became more frequent. That did not justify a new message in the path of every row |
| Store large rows in objects of their own, and log only their names | It alone would remove the wait for the upload. It needs a new kind of object with its fencing, copies and collection. Not built |
| Compress large slots | It would help the check's repetitive rows, and no others. Not built |

## Runs

The monitor and the scenario `large-statements` for 36 s, on four nodes of 4 cores and three blob servers of 2, each on its own virtual machine. Each run had three to five statements. The hosts took up to 60% of a
machine's time in an earlier run, so the figures are noisy. These are all the runs, in order. The changes were not timed separately, and a gap includes the probes' interval of 0.1 s.

| Build | Three longest write gaps, s | Three longest query gaps, s |
|---|---|---|
| All three changes | 0.69, 0.68, 0.51 | 0.30, 0.25, 0.22 |
| `b9e363cd` | 2.11, 2.05, 1.50 | 0.83, 0.70, 0.67 |
| All three | 1.40, 0.99, 0.52 | 0.38, 0.32, 0.31 |
| `b9e363cd` | 0.93, 0.58, 0.53 | 0.34, 0.31, 0.24 |
| `b9e363cd`, the same processes | 0.97, 0.78, 0.78 | 0.40, 0.20, 0.19 |
| All three | 0.66, 0.43, 0.38 | 0.38, 0.34, 0.32 |

The write gaps' ranges overlap too. The median of all nine fell from 0.93 to 0.66 s.
