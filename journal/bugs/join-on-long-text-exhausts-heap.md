# A join of a long text with a text key ended every node

**Found by:** an independent model tester of the query engine area.

**How it showed:** A FULL JOIN on 3 MB of data ended both nodes with `OutOfMemoryError`.

**Cause:** Partitioning by shard encoded the keys of a whole batch into one unreserved array, and a join had repeated a value of 1 MB 4,096
times.

**Fix:** Keys of variable length are encoded one at a time. In the same audit, an exchange now checks the size of a batch and reserves
before it encodes it, the coordinator's merge reserves its output, and `ByteOutput` no longer overflows its growth step. The reproduction's
query moves 140 GB in bounded memory. With `--query-timeout-seconds 12` it failed after 12.1 s with an error that names that limit, while
another tenant's aggregations took at most 0.4 s.

**Cost:** A small allocation for each such key. Not measured.

**Test:** `PartitionFunctionTest`, whose keys exceed the size of an array.
It fails without the fix.
