# A bulk statement failed instead of being evaluated again

**Found by:** the simulation, in 1 of 8,000 seeds, as statements that made no progress for two minutes.

**Cause:** After a call with an unknown outcome, the sender reports every refusal of a record without a request id as `UNAVAILABLE`.
A begin record has none, so its conflict ended the statement. The priority that the conflict had given it delayed the table's other
statements until it expired.

**Fix:** A begin record changes no row, so its conflict stays a conflict.

**Test:** `BulkCommitTest.reportsConflictOfBeginRecordAfterLostResponse` fails without the fix.
