# Trimming the log beside a shard that no node can open

## Problem

One [damaged shard](bugs/damaged-shard-stops-trimming.md) with an unflushed entry kept every later slot of its stream. Its entries are acknowledged, so they must outlast
the damage: an operator may restore the object days later.

## Options

| Option | Result |
|---|---|
| Refuse writes to a shard whose claim has failed | Not sufficient. The shard's unflushed rows from before the damage, its table edits and the entries of its failing claims pin slots too |
| Keep only the slots that hold its sections | Not built. Under load each of those also holds other tenants' rows, which must leave the log after a deletion |
| Log its sections again at the end of the log | Not built. Up to the backlog bound would be written again every 30 s |
| Let the leader flush the rows | Impossible without the manifest, which has the schema and the sequences |
| One archive for all such shards of a stream | Not built. It needs fewer objects, but mixes tenants again |
| **Archives for each shard, named by the log's checkpoints** | Chosen |

The leader does not need to know why a shard is not served. The random simulation has retention ages of 0.5 to 15 s, so its ordinary faults cause archives:
600 seeds wrote 427 such objects.

## Wrong guess

A position whose history is no longer in the record counts as one of a rolled-back log. The first version excused that for a shard with archives. After a real
rollback and a change of leader, only the count of changes would then have protected acknowledged writes. The record now keeps those segments.

## Limits

- A slot that cannot be read stays whole, with the rows of other tenants, until its shard is flushed or dropped.
- A full store takes no archive.
- A replay that takes over 30 s has its slots read twice.
