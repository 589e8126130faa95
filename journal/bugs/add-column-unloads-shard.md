# ADD COLUMN near the backlog bound made the table unreadable

**Found by:** an independent model tester of the DML area.

**How it showed:** With the pool paused and the backlog at 92% of the byte bound, two `ADD COLUMN` statements left the shard unloaded, and every query was refused.

**Cause:** The load estimate charged every unmerged row for the new columns.

**Fix:** Pages without a value take no memory, and a delta file's metadata states its rows by column count, so the estimate leaves out the columns that they lack.

**Cost:** A few bytes for each delta file in the manifest (format version 3). Delta files of 0.2.0 lack the counts and are charged in full until they are merged.

**Test:** `AddedColumnsTest` checks the estimate and the measured size. The reproduction passes.
