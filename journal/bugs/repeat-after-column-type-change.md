# The repeat of an ingest applied twice after a column got another type

Found by an independent model tester. An acknowledged ingest was repeated after its `DECIMAL(12, 2)` column had been replaced
by a `DECIMAL(18, 4)` column of the same name. The repeat revived a deleted row and undid an update.

**Cause.** The fingerprint hashed the values after their conversion to the current column types.

**Fix.** The catalog records the name and type of each dropped or renamed column. `FormerTypeHashes` hashes a column in the
first type of its name that accepts all of the ingest's values. A table without such a history has the fingerprints that it had.

**Failed attempt.** The first fix did not hash the selected type. Another tester showed that a new request with the `DECIMAL` 1.50 was
then taken for the repeat of one with the `INT` 150. Every type but a name's first is now part of the hash.

**Rejected.** A hash of the received values would not match the fingerprints in stored ledgers, so every shard would have to look
up two hashes for each request.

**Cost.** An ingest with a request id converts a column once more for each earlier type of its name. Two requests that differ only in a way
that the earlier type does not keep [counted as equal](ingest-of-other-text-counts-as-repeat.md).
A table remembers 256 pairs, and none from before this fix.

**Tests.** `RetriesTest.recognizesARepeatAfterItsColumnGetsOtherTypes` and `FormerColumnsTest`.
