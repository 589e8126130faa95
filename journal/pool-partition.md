# A node that only its peers can reach

## Problem

A node without a connection to the pool [kept its shards](bugs/node-without-pool-keeps-shards.md), and one full node refuses every batch that touches it. To that node, the pool is down. If it really is, moving shards gains nothing and uses up the takeover reserve.

## Options

Only the chosen ones were built.

| Question | Option | Outcome |
|---|---|---|
| Remedy | Relay the jobs through a peer | The executors call the node too, and a partition usually cuts both |
| | **Leave the member list** | Chosen. Slow uploads already use that path, and its rule that half of the nodes remain |
| Evidence | A peer's open stream | Nodes notice a paused scheduler up to 14 s apart, so the first would yield during every such outage |
| | **Answers that peers have had over 6 s of this node's silence** | Chosen. It also covers the return of the pool, when nodes reconnect about a second apart |
| Transport | Status calls | Each fetches from the log's leader, and every node would make them throughout an outage of the pool |
| | **Three fields in the answer to a probe** | Chosen. No further call until the evidence exists. A node of an earlier release counts as without a pool |
| Time | At once | An intermittent link would move shards that are far from their bound |
| | **With a job, at half of the admission limit or after a minute** | Chosen. The minute is for bulk commits and requested merges |
| Room | Move in any case | It can take a peer past its bound, for a node that still serves its rows |
| | **The check of a drain, for an unchanged member list** | Chosen. Of two nodes that decide together, the second checks again once the first has no shard |

## Measured

Three nodes on shared CPUs had a bound of 20,000 rows and a feed of about 3,000 rows/s. A pause of the only scheduler for 25 s moved no shard. When one node's link to it fell silent, the node had no shard after 8.6 s, and the feed's longest gap was 0.2 s.
It had its share again 33 s after the link's return, and the table had every row.
