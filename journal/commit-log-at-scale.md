# The commit log on separate machines

## Questions

The commit log had run only on one machine, where no test can cut the power and 48 nodes do not fit.

1. Does `tools/promise-check` pass with power loss and partitions? On a busy machine it failed only its gap limits, with one
   unexplained write gap of 11 s, 28 s after an outage of all servers. Smallest cluster: one machine for each of the 11 servers of
   `local_run.py`, and one for the clients.
2. Does one tenant hold 40,000 rows/s a node on 48 nodes, and survive the loss of its log leader? All its writes now pass
   through one leader, whose capacity is unknown. Smallest cluster: that of [the earlier runs](large-groups.md).
3. Are the answers of a node with 300M rows right, through a takeover? The node, its blob servers and the generator's reference copy
   do not fit on one shared machine. Smallest cluster: one machine for each process.
4. Does one pool of 500 executor processes serve 400 tenants in 8 groups, through a burst of jobs, a long merge and the loss of 100 busy
   executors? 500 JVMs need about 500 GB. Smallest cluster: 20 machines for them, and five for each group.
5. After the second question showed a leader that is limited by its machine's network: what does it carry over loopback? Smallest
   cluster: one otherwise idle machine of 32 cores.
