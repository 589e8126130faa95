# Repeats in the first day after an upgrade (partly open)

**Found by:** developers, by reading, and the promise check. Every case ends after 25 running hours of the new release.

A node decides from the bucket and the request. So if two histories leave the same bucket and end with the same request, they get the same outcome.
Where they need different ones, one of them is wrong in every implementation. In the histories below, another writer deletes the rows in question and a full merge ends before the upgrade, so the table shows nothing of them.

## From 0.1.0

A shard stored three values for a producer: the hash of its id, its last batch number, and that batch's count of updated rows. It stored no content.

| Request | Outcome | Why |
|---|---|---|
| A higher number | Stored | It is new |
| The last number, but that entry counts updated rows or is in a shard for which these constant rows have none | Refused. **It used to be acknowledged, without its rows for the shards that have the number** | It is not that batch. Storing it would be wrong for a producer that has used one number for several requests |
| The last number otherwise | A repeat | Proof 1 |
| A lower number | Refused | Proof 2 |

**Proof 1.** X and Y are different rows with the same keys. In history A the producer sends (5, X), and in B (5, Y). After the upgrade both send (5, X). A needs an acknowledgement and no change; B needs X stored.

| Outcome | A | B |
|---|---|---|
| Acknowledge | Right | X is lost |
| Store | Deleted rows return | Right |
| Refuse | A final error for a stored write, or for one that some shards lack | Loses nothing |

A refusal is no safe third way here. A is the automatic retry of the batch that was in flight when the nodes stopped, so it happens in every upgrade under load. Its client would take the error to mean that nothing was stored.
B breaks the rule of 0.1.0 that numbers rise, which dropped X too, and the upgrade step that says to continue above the last number. A producer that restarts at 1 is refused at once, unless 1 was its last number.

**Proof 2.** In A the producer sends (1, X) and (2, Z), and in B (1, Y) and (2, Z). After the upgrade both send (1, X). The table above applies again, but here the refusal costs nothing: 0.1.0 allowed one request in flight,
so the client of A already has the outcome of batch 1. The error now says that a repeat must not be sent again; it used to advise a new producer id, which stores a repeat twice.

**Not built:** Acknowledging a lower number if the table has exactly the request's rows. That is right in both histories, but needs a read and a comparison of every row, whose errors would lose data silently, and saves only an error for a write with a known outcome.

## From 0.2.0

A manifest had the hashes of up to 2,048 requests, with their contents and without times. They stay for 25 running hours after the upgrade, so a nightly job with a fixed id and unchanged content stores nothing once.

**Proof 3.** In A a producer sends (1, X) a minute before the upgrade. In B it does so a week before, and the table is idle since. That release stored its clock only with a flush, so the manifests are equal.
After the upgrade both send (1, X). A needs an acknowledgement and no change. B would have X stored if its id had expired.

Neither the times of objects nor the absence of a statement's record separates them: ids last for running hours, and in a third history the group of A is stopped for that week.

The acknowledgement breaks no promise in B. The request has the producer, number and content of a stored one, which is the definition of a repeat, and 25 hours are a minimum. 0.2.0 itself kept that entry
until 2,048 later requests had displaced it, and would have given the same answer. Storing or refusing would break exactly-once in A.

0.2.0 never applied an `INSERT` that reads a table, a `TRUNCATE` or a `DROP PARTITION` without a record, so `LegacyRequest` ignores the entries of that version for such a statement.
The rerun of its `load` has [its own record](load-repeats-rows-after-upgrade.md).

**Test:** `LegacyRepeatTest.refusesRowsThatCannotRepeatLastBatchOfFormatVersion1` and `insertThatReadsTableMatchesOnlyFormatVersion1` fail without their fixes. The expected failures are history B of proof 1, `storesOtherRowsUnderLastBatchNumberOfFormatVersion1`,
and history A of proof 2, `acknowledgesRepeatOfEarlierBatchOfFormatVersion1`.
