# Where the sale's time goes at full size

## Question

One tenant on 48 machines takes 1.23M of the 1.92M rows/s that it needs. Which step does a write wait in, which machines finish last,
and how far does the rate rise if the leader sends a third fewer bytes? 48 nodes do not fit on one machine, whose loopback also hides the
leader's network. Smallest cluster: one machine for each of 48 nodes and 7 blob servers, one for the pool and one for the generator.
