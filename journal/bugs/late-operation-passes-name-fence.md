# A delayed change ran under a name that had changed its meaning

**Found by** a developer, by reading, and on real processes by an independent model tester.

**Symptom.** The mutation of `DELETE FROM t WHERE state = 'expired'` was delayed in the network while another column became `state`. It then
deleted 40 of 60 rows that were inserted later and never matched. A delayed `TRUNCATE staging` also passed while the table was being
renamed a second time.

**Cause.** Only the sender checked the names of columns, and nothing waits for a sender that has timed out or lost its lease. Owners accepted
any table name during a rename. A column also got its name before the changes under that name had ended, so even without a fault another
client could write a row under the new names that a running statement then changed under the old ones.

**Fix.** A change carries the column names that it uses. `ADD COLUMN` and `RENAME COLUMN` first reserve the name, which senders then refuse
for other columns, and wait for the senders. They mark the reservation as fenced, which owners and log leaders refuse, and wait again. Only
then does the column get the name. A rename of a table stores the previous name, and owners accept it until the senders have ended.
An owner without a lease may have missed a change of names, so it answers `UNAVAILABLE` instead of `PARTLY_APPLIED`.

Refusing at the owners at once was rejected on paper: it would leave a small `INSERT` of a healthy sender partly applied.

**Cost.** `RENAME COLUMN` takes three catalog updates and three rounds of confirmations instead of one of each, and `ADD COLUMN` three instead of two.
`RENAME TO` takes one more update. Each write sends its column names to the leader or owner.

**Test.** `RenameFenceTest` and `NameChangeTest.columnGetsNameOnlyAfterChangesThatUseItForAnotherColumn`. They fail without the fix.
