# The repeat of an UPDATE that 0.2.0 had half applied could fail its check

Found by a developer, by reading. No release had it.

**Cause.** 0.2.0 applied a large `UPDATE` of one shard without a record. After the upgrade, its repeat has every row checked
first, also those that the first parts have changed. If the statement was invalid for those, as by a second overflow, the
repeat got a final error that means "changed nothing".

**Fix.** A shard that has applied a part of the request passes the check, because all its rows were checked before that part.

**Cost.** None.

**Test.** `MutationConflictTest.checkPassesStatementThatIsInvalidForRowsOfItsAppliedPart`. It fails without the fix.
