# The rerun of a load applied twice after `ADD COLUMN`

**Found by:** an independent model tester.

**How it showed:** After a load of 150,000 rows, a `DELETE` and `ADD COLUMN`, a rerun with the same `--producer-id` restored the deleted rows.

**Cause:** The content hash and the boundaries of chunks and batches covered all columns of the table.

**Fix:** They cover the file's columns. A chunk has at most 512 rows, which bounds its memory for any table. A message omits the absent columns; with them it could exceed the direct memory of a 512 MiB node.

**What that fix missed:** A node counts absent columns toward the size of a request, so a batch also ends at 1,310,720 values of the table's columns, where an absent DECIMAL counts twice. For a narrow file and a wide table, the boundaries still moved with the column count. A rerun also applied twice after one of the file's own columns was added, dropped or replaced.

| Option | Result |
|---|---|
| A row limit that fits every table | About 1,300 rows, which needs 75 times the round trips |
| Store absent columns at no cost on a node | Changes the log codec, the memtable and their memory accounting |
| Identify batches by the file's bytes and a row range, and resume from `GetLastBatchNumber` | Ignores all columns, but a rerun of every load by 0.3.0 would apply twice. It would also silently leave a newly added column NULL |
| Record what the first run decided | Chosen |

Before its first row, `BatchSender` records two numbers, each as the batch number of an empty ingest under a derived id. One is the row limit, by the hash of the rows: a rerun uses it, and so sends the same requests. The other is the hash of the rows, by the hash of the file: a rerun that reads other rows from the same file is refused. The node still decides what is a repeat, so a wrong record can skip no row.

**Cost:** With `--producer-id`, two lookups and two empty writes. The file is read once more for its hash. If the table has grown so wide that the recorded batches exceed a request's limit, the rerun fails. Reading and recording are not atomic: two first runs that start sending at the same moment, with different schemas, can each apply.

**Test:** `LoadRerunTest`.
