# Atomic admission of blind writes

**Problem.** Each shard admitted its part of a batch alone: the leader logged the parts that had credit, and the others went through their owners. 40 of 40 batches that got `RETRY_LATER`, and 8 of 120 whose node was killed, stayed half applied.

**Decision.** A batch is one commit record, which the leader logs whole in one slot. Where credit is missing, it asks the owner for a grant ([protocol](../docs/internals/commit-log.md#writes)).

## Options

Only the chosen ones were built. The comparison is reasoning, and throughput was not measured against 0.3.0.

| Question | Chosen | Rejected |
|---|---|---|
| A shard lacks credit | The record waits for a grant | Refusing it: with 5,000 shards and 10M rows of room, a quiet shard has credit for 600 rows |
| How grants travel | In fetches, which an owner sends one at a time. Each response lists all open demands, so a reservation ends when its demand disappears | A call of their own: needs a release message, and an order relative to fetches |
| How an owner learns of a demand | A notification that starts a fetch, and may be lost | The periodic fetch alone: up to 100 ms |
| What an owner judges | All of a record's rows on its node, as one write | Each shard's rows: a record above the limit would refuse itself for ever |
| Order of a tenant's records | A waiting record blocks none. Its grants are its own, so it cannot starve | First in, first out: one shard without an owner would stop all of the tenant's tables |
| Statements on several shards | A CLOSE entry waits, once, for earlier records | No rule: `AtomicAdmissionTest` shows a record of 12 shards waiting over 1 s (simulated) |
| Records above 64 MiB, through column headers | Fragments on the peer stream | A higher gRPC limit, which would apply to clients too |
| A ledger of format version 1, which may refuse a request | No credit, so that its owner sees every request | A closed shard: no ingest for 25 hours |

A record with credit costs one call and one slot, as before. One without costs about three more round trips between leader and owner.

## What went wrong

- An owner fetches the shard up to the committed end before it answers, in order to recognize a repeat at the bound. The first version repeated that fetch at once even if it had left the shard behind, which the simulation found as a livelock.
- A notification to a node that had just released its last shard started a full fetch of no shards, which threw.
- The invariant `NO_APPEND_WITHOUT_CREDIT` took granted rows for a violation. Entries now record their grant.

## Open

- A refusal covers one delivery of a call. If a transport delivered a call twice, one copy could be refused and the other logged. The gRPC stream does not.
- A new leader can still acknowledge writes [after a rollback](bugs/log-rollback-loses-later-writes.md) before an owner has reported its position.
