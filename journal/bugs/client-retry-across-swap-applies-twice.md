# The Java client's retry applied an UPDATE twice across a table swap

Found by an independent model tester of the cross-cutting area. `UPDATE accounts SET balance = balance + 10` lost its
response, another client swapped in a copy of the table, and the retry turned 110 into 120.

**Cause.** A statement whose attempts were thought to agree had no record. Only the ledgers of the table that its name
resolved to remembered it, and each attempt resolved the name, the schema, its size and the time anew.

**Fix.** Every statement with a request id is committed in a record before it is applied, and the record is replaced by the
row count afterwards. A repeat of a completed statement therefore needs neither its table nor its names. Every `UPDATE` and
`DELETE` is checked first, so that its errors stay final. A statement of 0.2.0 that has no record is still recognized,
because the first evaluations after an upgrade use its identity in the ledgers.

Remembering in the catalog which tables a name has had would cost no request, but would not have fixed the repeats after `ADD
COLUMN` or with `now()`. It was not built.

**Cost.** A statement with a request id that had no record takes two more GETs and three more PUTs, and an `INSERT` a read of
the catalog. An `UPDATE` or `DELETE` that was applied directly scans its rows twice. Bulk ingest is unchanged. With 20 ms of
store latency on a shared machine, the median of 41 statements in two alternating runs rose from 40 and 49 ms to 122 and 123
ms for a one-row `INSERT`, from 42 and 39 to 126 and 118 for an `UPDATE` of one key, and from 76 and 89 to 143 and 125 for
one of 20 rows. Without a request id, the same statements took 37 to 49 ms before and 37 to 62 ms after.

**Test.** `StatementRecordsTest.repeatAfterTableSwapChangesNothing`. It fails without the fix.
