# ADD COLUMN after a bulk ingest ended every node of the group

**Found by:** an independent model tester of the merge area.

**How it showed:** After one ingest of 8,000,000 keys, the 19th `ADD COLUMN` ended the owner with `OutOfMemoryError`, then the next owner, and both again at every start.

**Cause:** A replay gave each added column its own `long[]` and `boolean[]` for the whole block, unreserved. Reading the code showed a second path: a replay groups small blocks up to 8 MiB at their own width, and then widened the whole group to its widest block.

**Fix:** The added columns of a batch share one NULL vector. A group of blocks ends where the column count changes. A memtable page without any value is one shared constant. Stored data is unchanged, so shards in this state open.

**Cost:** A replay still takes time in proportion to rows times columns. Not measured.

**Test:** `AddedColumnsTest` opens 1,000,000 rows with 999 added columns, which needed 7 GB before. The reproduction passes.
