# One wide COPY line ended a node

**Found by** an independent model tester (`v4_postgres/wide_copy_row_ends_node`).

**Symptom.** A line with 1,000 values of 1 MiB ran a node with 1 GiB out of heap.

**Cause.** The loader forced a fixed reservation of 1 MiB, and checked sizes after the line had ended.

**Fix.** It checks each field against the limits of a value and of a row. Its builder and its buffer for partial fields reserve each growth first.

**Cost.** See [the measurements](../memory-audit.md#costs).

**Test.** `PostgresMemoryTest.refusesCopyLineBeforeItsEnd` and `copiesRowOfNearly64Mebibytes`.
