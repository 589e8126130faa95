# Merge policy

## Problem

Merges cost pool CPU and store traffic, dead rows cost space, and every run costs each write and lookup a probe. The
targets are at most 4 merged rows per ingested row, and stored rows under twice the live ones.

## Method

`MergePolicyModel` in the `shard` module's tests runs the production `MergePolicy` over real key sets. All figures here are
simulated: merges are instant, rows are 75 bytes, and the backlog and replaced files awaiting deletion are not counted.

| Workload | Initial rows | Deltas | Operations |
|---|---|---|---|
| Recent | 100,000 | 170 of 50,000 rows | 25% inserts; 60% updates and 15% deletes of recent keys, as `order_lines` in the flash sale |
| Zipf | 100,000 | 130 of 50,000 | 90% updates with exponent 0.8, as `inventory` |
| Uniform | 1,000,000 | 300 of 20,000 | Uniform updates |
| Append | 0 | 300 of 20,000 | Ascending inserts |
| Large | 2,000,000 | 300 of 20,000 | 90% uniform updates, with ranges scaled down so that the shard spans about twenty |

## Results

Each cell is write amplification / peak space amplification / mean runs in the worst range. The parameters are the runs per
tier, the most runs, and the dead-row ratio.

| Policy | Recent | Zipf | Uniform | Append | Large |
|---|---|---|---|---|---|
| **Tiers and dead rows (6, 12, 0.6): chosen** | 2.02 / 1.59 / 3.7 | 1.44 / 1.60 / 2.4 | 3.38 / 1.59 / 5.5 | 1.99 / 1.00 / 2.7 | 3.78 / 1.58 / 9.2 |
| Always one run | 11.35 / 1.00 / 1.0 | 3.92 / 1.00 / 1.0 | 50.99 / 1.00 / 1.0 | 3.86 / 1.00 / 1.2 | 101.00 / 1.00 / 1.0 |
| Tiers alone | 1.63 / 3.42 / 5.8 | 1.07 / 4.82 / 5.4 | 2.91 / 4.23 / 8.1 | 1.99 / 1.00 / 2.7 | 3.30 / 3.11 / 9.5 |
| Dead rows alone | 1.93 / 1.60 / 4.9 | 1.44 / 1.60 / 2.4 | 2.49 / 1.59 / 15.7 | 1.00 / 1.00 / 124.5 | 2.58 / 1.58 / 54.9 |
| 4, 8, 0.6 | 2.12 / 1.59 / 3.2 | 1.48 / 1.59 / 2.3 | 3.98 / 1.59 / 4.4 | 2.96 / 1.00 / 3.0 | 4.48 / 1.57 / 6.8 |
| 8, 16, 0.6 | 1.97 / 1.60 / 4.1 | 1.44 / 1.60 / 2.4 | 3.18 / 1.58 / 5.9 | 1.99 / 1.00 / 3.6 | 3.46 / 1.58 / 11.4 |
| 6, 12, 0.3 | 2.91 / 1.30 / 2.7 | 2.10 / 1.30 / 1.6 | 4.71 / 1.29 / 4.1 | 1.99 / 1.00 / 2.7 | 5.09 / 1.29 / 8.3 |
| 6, 12, 0.9 | 1.74 / 1.89 / 4.4 | 1.22 / 1.90 / 3.1 | 3.14 / 1.89 / 5.8 | 1.99 / 1.00 / 2.7 | 3.47 / 1.86 / 9.3 |

Neither trigger is enough alone. Tiers leave up to 4.8 times the live rows, because updates make the oldest run dead
without making it small. The dead-row trigger alone writes least, but lets runs grow past 50, and without limit when
nothing is updated. The skewed workloads are cheaper, but
they also have larger deltas on smaller shards, so the table does not isolate the effect of skew. Tiers of 8 write a little less than tiers of 6, for up to two more runs; we kept 6 because the storage nodes, which
probe every run, run out of CPU before the pool does. A ratio of 0.9 leaves no room under 2x for the backlog.

On real processes, a shortened flash sale at twice its rate reported a write amplification of 1.57.

## Hot spots in large ranges

The [endurance run](endurance.md) updates the newest tenth of a shard of 18M rows. Its top range reaches the dead-row ratio only once
an hour, although the files that queries read are almost wholly dead long before, and their rows are stored in up to ten runs.
The `hot_spot` trigger merges a large range when a part of it is mostly dead. Simulated at full size for three hours:

| Share of the rows in mostly dead files | Write amplification | Peak space amplification of the shard | Minutes between whole merges |
|---|---|---|---|
| No trigger | 2.95 | 1.13 | About 60 |
| 0.25, 0.2 | 2.95, 3.20 | 1.13, 1.09 | 60, 40 |
| **0.15: chosen** | 3.38 | 1.08 | 35 |
| 0.125, 0.1 | 3.60, 3.55 | 1.07 | 30, 25 |

An update of every row in key order also makes files wholly dead, and would rewrite a range after each 0.15 of it. So the
trigger also waits for as many writes as uniform updates would need. That workload rises from 3.08 to 3.40, and the five
above are unchanged. Merging only the hot files was not built: jobs consume whole files, so every small run would need a
further split key, and so a further file.

Runs under 256 KiB join any tier, because ranges that get a few rows per delta otherwise keep three tiers of tiny files. The mean
run count of this workload fell from 8.4 to 7.8 at the same write amplification. A floor of 4,096 rows for the tier size
gave 6.9, but took the Large workload to 4.13.

## Design notes

- **Dead rows are capped by the rows of the smaller runs.** The bitmaps also count rows superseded by the backlog, which a
  merge of base files cannot remove.
- **Triggers count only tombstones that the merge is certain to drop.** Otherwise an older file outside the range would
  make the same job repeat forever.
- **Only a range's oldest run is split by partition.** Updates reach every partition, so splitting each small run would
  turn one upload into dozens.
- **The node flushes its largest shard** when the backlog is at 45% of the bound and a fifth of the bound is unflushed, instead of each shard at a fixed size.
  That gives the largest deltas that the bound allows, whether one shard is busy or a hundred.

## Shards of 6 GB

The workloads above hid the worst case, which is the usual one: a node with 16 large shards shares its backlog among
them, so each delta is small against its shard. Three more workloads model that, scaled down in proportion. Each cell is
simulated write amplification / mean runs / files written per delta.

| Policy | 560 MB, deltas of 120,000 rows | 6 GB, 50,000 | 6 GB, 400,000 | 1.3 GB, recent keys |
|---|---|---|---|---|
| Before | 3.70 / 7.4 / 4.0 | 8.56 / 11.8 / 32.9 | 4.10 / 10.4 / 34.0 | 3.16 / 8.2 / 2.8 |
| All three changes, first version | 3.50 / 7.9 / 3.9 | 4.55 / 18.0 / 1.6 | 3.95 / 10.6 / 7.5 | 4.19 / 8.4 / 1.9 |
| Without spanning runs | 3.50 / 7.9 / 3.9 | 5.28 / 19.0 / 30.7 | 4.04 / 10.5 / 33.7 | 3.32 / 8.7 / 2.8 |
| Without wider tiers | 3.50 / 7.9 / 3.9 | 5.30 / 12.7 / 2.2 | 3.95 / 10.6 / 7.5 | 4.19 / 8.4 / 1.9 |
| Without skipping the last tier | 3.70 / 7.4 / 4.0 | 4.70 / 17.0 / 1.7 | 4.04 / 9.5 / 7.9 | 4.19 / 8.4 / 1.9 |
| **Chosen** | 3.50 / 7.9 / 3.9 | 4.50 / 18.0 / 1.6 | 3.92 / 11.3 / 8.3 | 3.08 / 11.3 / 2.7 |

- **Spanning runs.** A run is not split into ranges until each part has 2 MiB. Parts of 100 KB had counted as tiny runs, which
  join every tier.
- **Wider tiers.** With N deltas between whole merges, a tier has the cube root of N runs, from 6 to 12. That meets the bound
  of 5 at a real price: a run cost a node about 0.4 µs per inserted row, as much as a rewrite costs an executor.
- **Skipping the last tier.** A tier that holds most of the small runs waits if the whole merge is half due.

The first version divided a run's bytes by all ranges of the shard, and so kept the runs of a workload with recent keys
spanning for too long. The chosen one counts the ranges that the run reaches. Its 6 GB run has 3,000 deltas instead of 4,000.
Ranges of 128 MiB changed write amplification by under 0.35 and gave up to 1.7 times the files.

Two faults appeared only on real processes, in a load of 300M random keys:

- With a saturated pool, delta merges always had the higher urgency, and no tier was merged until a shard had 25 runs. A
  merge of runs now overtakes them after 20 s.
- A 1.1 GB shard was still one range, because its cuts followed the largest run, which kept changing. Bisecting an old run
  gives nested cuts, and lowered the simulated write amplification of a 6 GB load from 3.74 to 2.94.

## Dead bytes

Row counts miss a few huge rows. Page sizes do not help, because such rows are spread over all pages, and reading lengths on
the node is work that follows the data. The executor therefore lists up to 64 rows at equal distances in bytes, and only for
files whose rows differ in size. On a local cluster, deleting the largest 1% of 300,000 rows took the table from 235 MB to
5.3 MB, with no dead row, in about a minute.

## Partitions

A file per partition makes files follow partitions. When the partition column is not the first key column, those files also
overlap, so each is a run for every lookup. Not splitting them at all would make `PARTITION BY` do nothing; at most eight
files with intervals of partitions keep most of the pruning. Four million rows with 1,095 daily partitions (24 MB, 4 shards)
are now 4 files with the key (meter, date), and 12 with (date, meter).

## Limits

Deltas under about 30,000 rows, spread uniformly over a shard of 6 GB, pass through a third tier and can exceed 5. That needs
a rate so low that the bytes do not matter. Lookups in such a shard probe about 18 runs.

## Tiny jobs near the bound

In `flash-sale.json` at multiplier 5.7, 117 jobs queued while the executors used 1.7 of 8 cores: a job holds its slot for about 200 ms of round
trips, whatever its size. The delta threshold fell to zero at 70% of the bound, so every flush of a quiet shard became a job just when slots were
scarce. It now stays at a fifth of the shard's share, unless the tenant is about to be refused. The change was not timed by itself.

Releasing a slot when the last upload starts would save an estimated quarter of a small job's time. It was not built, because the pool would no longer
assign a job again whose upload fails.

## A shard of 6 GB on real processes

One shard of 100M UUID rows took uniform updates, with 5% deletes and 5% reinserts, for 20 minutes on an 8-core virtual machine. Every answer
was right. Both runs start without dead rows and end with a fifth, which understates the write amplification by 0.15 to 0.25.

| Backlog bound | Rows/s | Merges of the whole shard | Write amplification | Peak of the bucket over the live data |
|---|---|---|---|---|
| 1,250,000 | 200,000 | 3 | 4.24 | 1.59 |
| 250,000 | 120,000 | 2 | 4.13 | 1.63 |

The model had predicted 3.9 to 4.5. The ranges of a uniformly updated shard come due together, so the stored bytes follow a sawtooth from 1.1 to 1.6.
