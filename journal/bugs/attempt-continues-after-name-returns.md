# An attempt changed rows after the statement's final error, once the name had returned

**Found by** a developer, by reading.

**Symptom.** One attempt of an `UPDATE` had stored its record when the table was renamed. A second attempt ended with `PARTLY_APPLIED` and
`row_count=0`. The table got its name back, and the first attempt changed every row. Every repeat still reported 0. The same held for a
column's name, and for `INSERT` and `TRUNCATE`.

**Cause.** An attempt reads the record once, and afterwards checks only names.

**Fix.** An attempt that finds a part incomplete adds the part's request hash to the table's catalog entry, waits until no node runs that request, and
reads the ledgers again. Senders, owners and log leaders refuse a listed request. A table keeps [its last 256](evicted-fence-admits-attempt.md).

Stopping every statement whose table was ever renamed was rejected: one that nobody has reported as failed can still complete.

**Cost.** One catalog update, one round of confirmations and one call to the owners for each statement that ends in this way.

**Test.** `NameChangeTest.runningAttemptChangesNothingAfterFailureWhenNameReturns`, whose three statements fail without the fix.
