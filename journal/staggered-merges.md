# Staggered merges of key ranges

## Problem

`flash-sale-large.json` used 45.2 GB of disk at multiplier 12, against a limit of 45. The bucket and the nodes' caches each hold every
base file, so a dead row counts twice. The ranges of an evenly updated table reach the dead-row ratio of 0.6 together. The stored bytes
then peak at 1.6 times the live ones, plus the outputs of all the merges that start at that moment.

## Options

| Option | Outcome |
|---|---|
| A ratio of 0.3 | A peak of 1.3, but about one more merged row for each ingested one ([merge policy](merge-policy.md#results)) |
| A random ratio for each range, from 0.3 to 0.7 | Not built. It needs no shared state, but every cycle costs a fifth more whole merges (computed) |
| **Merge a tenant's worst range when all its large ranges on the node average about half of the ratio** | Chosen. Only the first cycle is early. After it, the worst range is at about 0.6 whenever the mean is at 0.3 |

With n ranges, the mean that starts a merge is 0.6 (n + 1) / 2n, so a table of one range is merged as before.

## Results

Simulated by `MergePolicyModel`, for one shard. Each cell is write amplification / peak space amplification / mean runs.

| Workload | Before | After |
|---|---|---|
| 560 MB, deltas of 120,000 rows | 3.50 / 1.56 / 7.9 | 3.50 / 1.43 / 8.1 |
| Twenty ranges, uniform updates | 3.72 / 1.58 / 9.8 | 3.75 / 1.38 / 11.8 |
| 6 GB, deltas of 400,000 rows | 3.92 / 1.58 / 11.3 | 4.09 / 1.33 / 12.6 |
| 6 GB, deltas of 50,000 rows | 4.50 / 1.61 / 18.0 | 4.41 / 1.37 / 18.3 |
| One range; recent keys; a sweep in key order | | Unchanged |

The run count is that of the worst range, and some range is now always late in its cycle.

## Smaller ranges

A shard of the sale has 300 to 550 MB, so it was one or two ranges, and a merge held its outputs beside up to 500 MB of inputs. Shards under 1 GiB now
have ranges of 128 MiB. One long merge for each tenant at a time reads about 60 MB/s, and multiplier 16 needs 50 (computed), so the limit is now 256 MiB of inputs.

A sixth of the sale on one node, at 280,000 rows/s and without its events, one run each. The first run shared its CPUs and reached 251,000 rows/s, with the same rows.

| | Peak disk, GB | Peak of the manifests over the live bytes | Write amplification |
|---|---|---|---|
| Before | 8.53 | 1.43 | 3.08 |
| Staggered | 7.57 | 1.33 | 3.25 |
| And smaller ranges, with the limit by size | 7.35 | 1.29 | 3.11 |

A range size in proportion to the shard was tried first. The simulated write amplification of updates of recent keys rose from 3.1 to 4.1, probably because the boundaries kept moving.
Ranges of 128 MiB in every shard gave a 6 GB shard 14.6 files for each delta in place of 8.6.
