# Large batches and rows stalled a node with their garbage

**Found by:** the authors, with `bench extremes`. The figures are single runs of one scenario on a shared machine at a load
average of about 130, with nodes limited to four CPUs, which gives ZGC one thread.

| Input | How it showed | Cause | Fix | Afterwards |
|---|---|---|---|---|
| Batches of 7.8M narrow rows | Allocation stalls of up to 1.4 s, and a failed probe of the other tenant | After each search of 32,768 keys, the remaining sequences were copied: 22 of the 32 GB that a node allocated in 45 s | They are copied once half are searched | No stall |
| 16M bound parameter rows, with default flags | Stalls of up to 1 s, during young collections of 1.5 s | Presumably the rows, which became objects before their count was checked | The count is checked for each batch | Not measured alone |
| Rows of 58 MiB | Stalls of up to 1.1 s | Three nodes allocate about 3 GB/s, over half of it in `UPDATE`, which copies a row about ten times. That garbage reaches the old generation, whose collection takes up to 2.4 s | Waiting steps no longer start together, and large ingest messages wait too | **Still up to 1.0 s** |

**Open:** The stalls with rows of 58 MiB. No request of the other tenant failed in these four runs, and its longest took 2.1 s.
Queries on such rows do not wait for free heap, because that would block the query threads of all tenants. With
`-XX:ConcGCThreads=4`, one run had about a third of the stalls, the longest of 0.8 s. `LargeRowTest` is an expected failure for the cause: an `UPDATE` of a row of 12 MB allocates 198 MB.

**With the commit log**, that `UPDATE` allocates about 100 MB. Three more copies are gone: the encoder's dictionary of a single row, the growth of its output, and the selection of all rows. The stalls remain.
With the whole cluster on five CPUs, one run each, the longest allocation stall was 0.3 s for 0.3.0, and 1.5 s before and after that change. The other tenant's longest request took 1.7, 10.2 and 2.7 s.
The log's leader now receives all rows of a tenant, and a stall above 500 ms ends its term. Parsing and copying those messages took under a quarter of the network threads' busy time.

**A further attempt** listed each allocation of that `UPDATE` with JFR: 113 MB until the row is readable. The scan, the new version, the encoder's buffer
and its result, the section, the slot, the publisher's array and the decoded row take one copy each, and the test's store two. The new version
of a large row is no longer copied, and the test now measures 79 MB against its limit of 60. Five of the remaining copies are in the log's data path.
The stall was not measured again, because no idle CPUs were available. **It remains open.**

**Cost:** An ingest message above 2.7 MiB waits up to 4 s while the heap is above 80%. With collectors other than ZGC nothing waits
any more, because they free nothing meanwhile.

**Test:** `TableMemoryTest.searchesKeysOfLargeBatchWithLinearAllocation`, which failed without the fix;
`RequestSizeTest.limitsParameterValuesOfBoundQuery`, which no longer ends its stream; and `HeapHeadroomTest`.
