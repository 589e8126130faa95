# ALTER TABLE without rewriting files

## Problem

A change-data feed stopped at its source's first schema change. Batches in the log, delta files and base files have no
column ids or schema version, and format version 1 must stay readable.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Column ids in every batch and file | Every reader maps columns, also for tables that are never altered |
| The index is the id; the schema only grows | Chosen. A missing suffix is NULL, and an unaltered table pays one comparison of counts per batch |
| Widen an open shard in place | Memtable chunks, cursors and running jobs all hold the width. Reopening uses the graceful move, which the simulation already checks, at the price of restarted merges |
| Let merges erase dropped columns | A committed `DELETE ... WHERE c IS NULL` that is resumed after `DROP COLUMN c` would delete every row. Values stay until their rows are replaced |

A base file's fingerprint covers its column types, so a reader finds the file's width by trying the prefixes of the schema.

## Races that shaped it

| Race | Rule |
|---|---|
| A wide batch reaches the log before a shard has the column | The column is hidden until every manifest has it |
| An `UPDATE` built for the old width rewrites rows without the new column | The owner refuses it, and it is built again from the shard's schema |
| A successor prefetched the shard before the column was added | It reopens the shard |
| A node misses `DROP c` and `ADD c`, and writes to the dropped column | The statement waits for every node that holds a lease |
| An ingest is repeated after `ADD COLUMN`, with another fingerprint | The fingerprint omits trailing columns that are all NULL |

A statement that is abandoned after its first step leaves a hidden column, which costs one of the 1,024 indexes.
