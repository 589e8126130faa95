# Endurance

## Problem

A leak of memory, threads, files or objects shows only after a long run, and the first such run had two faults of its own:
each node's 1.2 GiB of files fitted in its memory limit, and nothing measured manifests or garbage. The workload now preloads
72M rows instead of 36M, and `tools/sample_resources.py` lists the bucket. It calls a file garbage if no manifest has it just
after the listing, so outputs of running merges count too.

## Runs

All used one 8-core virtual machine and a cache of 512 MiB.

| Commit | Minutes | Outcome |
|---|---|---|
| e5bcf06 | 60 | 36M rows. 329,819 answers, none wrong. Blob server memory rose from 309 to 342 MiB, and the large table's files from 290 to 360 |
| ce22579 | 34 | Stopped to test newer code, so its answers were not checked. Files stayed between 649 and 689, and manifests between 110 and 115 KB |
| 4b94da5 | 21 | Stopped likewise. Files rose from 652 to 732, and blob server memory from 810 to 832 MiB |
| e257eac | About 24 | Meant to be the full hour. The virtual machine was lost with its samples. The cause is unknown: a machine that runs out of memory is reported in the same way as one that its host takes back |
| e257eac | 34 | Two runs side by side, both with the same seed. [docs/endurance.md](../docs/endurance.md) has the first. The second's samples were alike up to minute 30, with up to 1,442 MiB on a node, but it was stopped before its answers were checked. Both outlasted the lost run |

With ZGC, a node's heap is shared memory and is missing from `anonymous_mib`, which fell from 780 to 265 MiB. Compare
`resident_mib`, which also includes the mapped cache files.

## Open: lookup p99 rises

At `e257eac`, the lookup p99 of the median second was 27, 61, 96 and 195 ms in successive windows of 8 minutes, while write
p99 stayed at 41 to 43 ms. At `e5bcf06`, with half the rows, it stayed between 13 and 21 ms. An untested guess is that the
files which hold the frequently read keys outgrow the cache, so that more lookups wait for the store. The shortened runs
missed it because the sampler records no latency.
