# CREATE TABLE took the previous name of a pending rename

Found by an independent model tester.

**Symptom.** While `ALTER TABLE t RENAME TO live` waited for a node with slow catalog reads, another client's `CREATE TABLE t` succeeded. A row
that it then wrote to `t` through that node was acknowledged, and stored in `live`.

**Cause.** The name was free from the rename's first catalog update. By reading, `DROP TABLE`, a second `RENAME TO`, and an `IF EXISTS`
statement that lost its table after its evaluation reported the name as missing just as early. So did `DROP COLUMN` for a column that was being dropped.

**Fix.** These statements wait for a rename that still has their table name as its previous name, and finish it if its node has failed.
`DROP COLUMN` of a missing column waits for every node, [as with `IF EXISTS`](drop-column-if-exists-returns-early.md).

**Cost.** They wait as long as the rename. A `CREATE TABLE` that began before the rename gets `ALREADY_EXISTS`.

**Test.** `PendingRenameTest`, of whose 6 cases 5 fail without the fix.
