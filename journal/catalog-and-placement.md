# Catalog and placement

## Problem

Every request needs a tenant, a table and the owners of its shards, with no store request on the hot path and no region-wide service. Nodes join, drain and die while requests run.

## Options considered (by reasoning; only the chosen one was built)

| Option | For | Against |
|---|---|---|
| One object per tenant, plus one placement object | Small writes | A node polls one object per tenant; CREATE TABLE needs two writes that can disagree |
| Placement as a hash of the live nodes | No stored state | Rendezvous hashing puts 12 shards on 6 nodes with a maximum near 4 instead of 2, and the busiest node sets the sustained rate. Modulo hashing is even, but moves almost every shard on each change |
| Stored placement, computed by an elected node from the live leases | One writer | A drained node looks empty to a leader whose view of the leases is a second old, so shards move back |
| **One object per group with the member list inside it** | Membership and placement change in one compare-and-swap; one HEAD a second per node | The object grows with the table count; concurrent DDL in a group is serialized |

## Decisions

- `Placement.rebalanceShards` runs inside every catalog update, so a stored catalog is always balanced.
- A compare-and-swap whose response is lost can be replaced before it is read back. The catalog keeps the ids of its last 128 updates so that the writer still recognizes its own (`CatalogTest`). Without this, CREATE TENANT could answer "already exists" and lose the token.
- Manifests are written before the catalog entry. The first design had a CREATING state in which owners created missing manifests; that would turn a lost manifest into a silently empty shard. The cost is that a crash or a lost race during CREATE TABLE leaves a few hundred bytes per shard in the bucket.
- A name stays taken until every manifest of the dropped table is marked. Freeing it at once would let a node with an old catalog acknowledge a write to the old table after CREATE TABLE of the same name had returned.
- The first run of `smoke.json` failed: it restarts one of two nodes just after a pool outage, and the handover took the other node to 12,677 rows against a bound of 10,000. Reserving room on every node would refuse writes below the bound, and refusing the shard would fail queries. A leaving node therefore keeps serving, requests merges, and waits up to 20 s until its backlog fits (`Handover`). After a crash, or after that timeout, availability wins and the bound can be exceeded.

## Partitions between members

The promise check split a group in halves while every node still reached the store and the clients. All leases stayed valid, so no shard moved, and every request that spans shards failed until the partition ended.

| Option (by reasoning; only the last was built) | Against |
|---|---|
| A node that loses its peers ends its own lease | Both sides see the same thing, so both leave |
| Forward through a third node | Helps one broken link, not a split |
| Clients send each shard's part to its owner | Stock Flight SQL clients cannot |
| **Members record broken links in the catalog, and placement avoids them** | One probe a second per pair of members |

The catalog is the one thing that both sides still share, and its compare-and-swap gives them the same decision. Placement leaves out the member with the most broken links until none remains (`BrokenLinks`). That is a greedy vertex cover: it keeps the larger side of a split, and always at least one member. Shards move by the graceful path, which needs only the store, so no safety rule changes.

- A link breaks after 8 rounds of probes without an answer. The first sketch had 4, but then a killed node is reported before its lease ends (up to 7.5 s), and every crash would take both paths. In a tie the reported member is left out, not the reporter: otherwise the survivor of two nodes could hand its shards to the dead one.
- Rounds are counted, not timed, so a node that was itself paused reports nobody.
- A probe is answered on the network thread and may take 5 s, so a slow member is not reported.
- Not covered: the side that keeps the shards is chosen without knowing which side the clients reach.

On 16 nodes the reports of a split took 2.4 s to arrive, and each could select the other side: the shards moved to one half,
then to the other, and three more times after the partition ended. Queries failed for 15.3 s. The catalog now stores the isolated
members, and a member changes them only when the reports have been the same for a round. A link breaks after 6 rounds, since a
silent node's lease now ends in 3 s. Together these gave 13.6 s, in one run. A tie-break for the current owners alone would not do: a
partial set of reports is not a tie.

## A node joins in steps

When a killed node returned, writes stalled for up to 8 s. A profile of the new process showed SQL planning (up to 27% of its CPU), compilation (22%) and class loading, but little opening of shards (7%). The other nodes had released its whole share 2 s before it had even loaded the planner.

A node now joins after loading the planner, and each catalog update moves a sixteenth of its share. The node asks for the next step after twice the time that the last one took, so an idle group rebalances quickly and a busy one slowly. Pacing the releases instead would not work: requests follow the placement, and would wait at a node that does not own the shard yet.

Two nodes with 30 shards, 84,000 rows/s, everything on 4 saturated cores; alternating runs. The latencies are the worst second's p99 of an open-loop load.

| | Write | Lookup | Seconds under 5,000 rows/s |
|---|---|---|---|
| At once | 10.0 and 14.4 s | 6.8 and 13.5 s | 2 and 6 |
| In steps | 5.9 and 7.2 s | 3.8 and 5.0 s | 0 and 0 |

The stall is halved, not gone. Clients also send requests to the new process as soon as it listens, and a node that restarts before its lease ends still opens all of its shards at once.
