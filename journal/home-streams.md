# One log stream for each tenant

## Problem

A commit record must be in one log object. In 0.3.0 a shard followed its owner's stream, so in a group of more than
eight nodes a batch reached several leaders, and no position ordered them.

## Options

These were compared by reasoning; none but the chosen one was built.

| Question | Chosen | Rejected |
|---|---|---|
| Which stream? | The one with the fewest tenants at the tenant's creation, stored in the catalog | A hash of the name: it changes with the stream count, or spreads a small group's tenants over 16 streams that each pay for their own PUTs |
| Who tells the shard? | Placement, as an argument of each acquisition | A manifest field: manifests of format 3 lack it, so the catalog would be needed anyway |
| When does an older shard move? | Between its claim and its first request | In the background, as in 0.3.0: every write and read would have to handle a tenant with shards in two streams |

The move reuses the steps of 0.3.0 (close, flush, swap, attach), and any later claim repeats those that a kill has cut off. The
simulation's fault `CHANGE_STREAM` now changes the home stream and moves a shard, which is the state after an upgrade.

0.3.0 kept a shard out of a stream whose record was damaged, because it could never leave again. That check is gone: a
tenant cannot be served from any other stream, so its shards report the damaged object.

## Limits

- A tenant never changes its stream. One that was created while the group was small stays in stream 0 when the group grows.
- The same holds for the tenants of 0.3.0, which get their streams when the first new node joins, by the members that the catalog lists
  then. After a graceful stop of all nodes that is one, so they all share stream 0. Moving a tenant needs a record that seals its log, as a move between groups does.

## Format version

The metadata has version 4. Merge outputs have not changed, so executors and nodes compare a second number, the version
that last changed those. A pool therefore serves groups of 0.3.0 and of this release with the same executors.
