# The blob server's disk under a full sale

**Problem.** At multiplier 13 of `flash-sale-large.json` the disk was 82% busy, with 655 MB/s of writes and 454 of reads. Every 35 to 40 s it slowed down for 10 to 15 s.
Log PUTs then took 100 to 400 ms, flushes and the uploads of delta merges 400 ms, and nodes refused writes.
