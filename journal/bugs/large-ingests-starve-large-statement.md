# Ingests above 64 MiB starved a statement above 64 MiB

**Found by** an independent model tester: `v4_bulk/large_ingests_starve_large_statement`.

**Symptom.** Beside two loaders, an `UPDATE` of 2 s was evaluated 74 times, and failed at its query timeout of 90 s.

**Cause.** Begin records polled for their shards outside the queue of statements. An ingest took the shard during each evaluation, and the refusal of the statement's begin record ended its priority.

**Fix.** Begin records wait in [that queue](../write-queue.md), and a request keeps its position until it commits. The case takes one conflict.

**Test.** `WriteProgressTest.bulkStatementCommitsBesideBulkIngests`.
