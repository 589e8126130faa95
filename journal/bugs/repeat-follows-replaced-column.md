# A recorded statement followed its column to another name

**Found by:** an independent model tester of the statement fixes.

**How it showed:** A `DELETE ... WHERE is_obsolete` got `RETRY_LATER` after its record was stored. Two columns were then renamed, and its repeat deleted 100 rows that never matched. In 0.2.0 such a `DELETE` had no record.

**Cause:** A record was applied with the table's current definition, so the check for replaced names compared that definition with itself.

**Fix:** The record stores the columns' names, and is applied under them.

**Cost:** The names, in each record of changed rows until it is complete. Records of 0.2.0 have none, and are not checked.

**Test:** `NameChangeTest.recordedStatementDoesNotFollowReplacedColumn`.
