# On a busy pool, one UPDATE a second starved an ingest above 64 MiB

**Found by** an independent model tester: `v4_bulk/updates_starve_large_ingest_on_busy_pool`.

**Symptom.** The pool sorted the rows again and again, and the ingest failed at its query timeout of 100 s.

**Cause.** The commit record of blind rows conflicted like that of a statement. Its priority ended after 5 s in the pool's queue.

**Fix.** Statements neither refuse blind rows nor wait for them. A large statement had the same problem, and its priority now outlasts twice the wait that has cost it a conflict. See [the design](../write-queue.md).

**Cost.** Statements on the table of such a large statement [wait for the pool](small-statements-starve-large-statement.md).

**One run of six did not reach the ingest.** The script first keeps the pool busy with three statements of 300 million values each, under the same query timeout of 100 s. On busy CPUs these exceed it, and the script then waits
forever for their sort. On one shared CPU all three failed in that way. On about two CPUs, eight runs of eight passed, with an ingest of 17 to 18 s and no conflict, after 65 to 120 s of setup.

**Test.** `bulkIngestCommitsBesidePointStatementsOnBusyPool` and `bulkStatementCommitsBesidePointStatementsOnBusyPool` in `WriteProgressTest`.
