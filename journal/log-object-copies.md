# Every object of the log names its key and has a copy

**Problem.** The manual promised that the loss of one log object loses nothing. Independent model testers showed three exceptions: the stream's record had no copy, a slot that a recovery adopted beside a fence had none, and a valid slot under a wrong key passed for the right one. No lost copy was ever rewritten, so two losses a year apart could meet. The bug records have the cases.

## Identity

| Option | Result |
|---|---|
| A field for the key in each message | A dozen messages, each with its own check, and the next new one can forget it |
| The key as the seed of the envelope's checksum | Free, but 0.4.0 would take a new lease for damaged and revoke it, instead of refusing format version 5 |
| **A checksum of the key in the envelope** | 4 bytes. No caller can encode or decode without naming a key |

Fences keep the envelope of version 4, because listings tell them by their 5 bytes. Objects of earlier versions stay unbound until they are rewritten. The two kinds that can stay for ever, manifests of dropped shards and catalog parts, are compared with what refers to them.

## The record

The record also elects the leader, so a copy must not allow two winners.

| Option | Result |
|---|---|
| Rebuild it from the slots' keys | Keys give the terms, but not who holds a lease, nor a term that has written no slot yet. `start_slot` and `committed_end_slot` are lost, so a trimmed slot looks like a lost one |
| The leader rewrites it from memory | Fails if the leader has crashed too, and a replaced leader would restore its own term |
| Whoever finds it lost restores it from a copy | On paper, each of 100 nodes restores, and each restoration invalidates the others |
| **An edit writes both, and only a claim repairs** | One more PUT for each edit. A loss of the original costs a change of leader |

A first design let the second write replace any lower version. That is wrong without any loss: if two claimants each fail to read a different object, each overwrites the other's first write, and both win. So the second write replaces only what the edit builds on. A claim from the copy skips 2^20 versions, because claims that reached only the lost original may still be on their way to the copy.

An object whose reads fail three times at first counted as lost. A random seed then rolled back the original while reads of the copy failed, and the claim overwrote the only current record. Now an unreadable object counts as lost at once only if its size and checksum are those of the other, and otherwise after 90 failed reads. Other seeds showed that nothing replaced the lost record of a stream without shards.

The claim itself could skip the copy, which would save one PUT in a failover. It does not, because a new stream's first leader could then be replaced without a fence.

## A slot beside a fence

The fence must keep the old leader from acknowledging the slot, in case a later recovery ends the log there.

| Option | Result |
|---|---|
| A third key | Every reader, the trim and the sweep need to know it |
| Replace the fence after the segment is recorded | A crash in between leaves a slot that is part of the log and has one object |
| **Replace the fence with other bytes of the same slot** | The old leader recognizes its write by its bytes, so to it this is still a fence |

## Repair

One listing every 30 s finds missing objects and wrong sizes. A HEAD for each object would take 4,000 requests for a stream at its retention limit, against five pages of a listing. Damage of the same size needs a read, so each pair of up to 4 MiB is read once an hour and in each term. Larger runs of the deduplication index are only compared by size.

**Cost.** Counted, not measured: one PUT for each edit of the record, so two in a failover, of which the second overlaps the wait for the old lease; a parallel GET when a node looks for the leader; one listing and two GETs every 30 s for each stream; one round of GETs in a recovery that finds a slot with one object.
