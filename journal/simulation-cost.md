# The cost of a simulation seed

**Problem.** Runs of 2,500 seeds had cost 0.65 to 1.1 core-seconds a seed, too much for 100,000 after a round's last fix.

**Method.** Seeds 502000 to 503499 in one JVM on four cores, with the process's CPU time for each 250. The machine was overloaded by other work, and each variant ran once, so differences below 15% are noise.

| Core-seconds a seed | 1st 250 | 2nd | 3rd | 4th | 5th | 6th | Mean |
|---|---|---|---|---|---|---|---|
| Before | 1.09 | 0.58 | 0.47 | 0.38 | 0.35 | 0.36 | 0.54 |
| After | 0.95 | 0.53 | 0.37 | 0.29 | 0.29 | 0.37 | 0.47 |

The largest cost is the JIT compiler: 32,000 compilations, and about 250 core-seconds for each JVM. C1 alone is no remedy: 120 seeds took 1.1 core-seconds each.
So a long run belongs in one JVM for all cores.

The rest of the JFR profile is flat, and mostly the product's own ticks and requests.

| Part | Samples before | After | Change |
|---|---|---|---|
| Reads of the bucket | 6.2%, and 40% of all allocation | 1.0% | Each read of a range had copied the whole file, and searched a sorted map |
| The event queue | 5.6% | 4.6% | Tasks compare themselves, without a chain of comparators |
| Bitmap checks | 8.2% | 4.0% | Only through the reads |
| Manifest checks | 6.1% | 5.5% | Only through the reads |
| Stack traces | Below 1% | | Kept, because a failure needs them |

`simulation/run` also uses huge pages and compact object headers, and keeps compiled code. Those flags were not measured by themselves.
Skipping the checks of shards that seem unchanged could save up to a tenth, and was rejected: it would trust the product to say what has changed.

**The traces are unchanged.** The first comparison of trace hashes failed, also between two runs of the same code, for 32 of 40 seeds. In the two that were compared, the events were equal,
but the room in logged credits differed by a few bytes, through the key hash that each JVM seeds at random. With the seeds of `Keys` and `BytesDictionary` fixed, each block of 250 has the same hash before and after.
