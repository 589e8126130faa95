# An `INSERT` without a column list succeeds with too few values

**Found by:** a model developer, with the first run of `EntryPointTest`.

**How it showed:** After an acknowledged `ADD COLUMN`, a node with an outdated replica stored the row with a NULL, where every other node refused the statement.

**Cause:** The leader checked a written table only for dropped and renamed columns, so that feeds survive an `ADD COLUMN`.

**Fix:** The precondition lists the tables of such statements, and the leader requires their whole definitions to be unchanged. The statement is planned again, and a transaction gets 40001.

**Cost:** One table id in the request.

**Test:** `EntryPointTest`, `INSERT INTO t VALUES` after `ADD_COLUMN`.
