# Repeats in the first day after an upgrade (partly open)

Found by developers, by reading, and by the promise check. Both cases end 25 hours after the upgrade.

**From 0.2.0,** an id that had expired long ago was still taken for a repeat, so a nightly job with a fixed id stored nothing
once. The ledgers of that version have ids without a time, and a statement without a record must keep its old identity, or
the repeat of one that 0.2.0 applied would apply twice.

**Fix in 0.3.0.** 0.2.0 never applied an `INSERT` that reads a table, a `TRUNCATE` or a `DROP PARTITION` without a record, so such a
statement without one got a new identity. The first commit records lost that fix. `LegacyRequest` now ignores the entries of that version for such a statement.

**Open.** 0.2.0 applied ingests, inserts of constants and many updates without a record. An id of a minute before the upgrade
and one of a week before it are then the same bytes in the bucket, and taking both for new would break the promise for
repeats, which 0.2.0 gave. It gave none that an id expires.

**From 0.1.0,** the repeat of a batch below its producer's last one is refused. That version stored only the last number, so
such a repeat cannot be told from a new batch of a producer that has restarted at 1. Acknowledging would drop the new batch,
and applying would overwrite later rows by the repeat. Only the refusal loses nothing, so this stays open.

**Test.** `LedgerExpiryTest.acknowledgesRepeatOfEarlierBatchOfFormatVersion1` is an expected failure. `LegacyRepeatTest.insertThatReadsTableMatchesOnlyFormatVersion1` fails without the fix.
