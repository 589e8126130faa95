# A bulk commit stored a base file whose keys were not sorted

**Found by:** seed -509 of the simulation with frequent bulk commits, as a duplicated key. It came with the [grants of commit records](../bulk-admission.md), after 0.4.0.

**How it showed:** After a write above 64 MiB, a scan returned one key twice. It takes a version column, a partition column that does not start the key, and
a concurrent write of lower versions to keys of several partitions.

**Cause:** `HiddenVersionWriter` concatenated the winning rows of the sorted files. The pool splits those by partition, so their key ranges overlap, and searches in the copy missed keys.

**Fix:** It sorts the rows of each file that it writes, unless they are in order.

**Test:** `BulkOverlapTest.repeatsHiddenRowsOfSeveralPartitionsInKeyOrder`. The scripted tests of version columns had used only the layout whose key starts with the partition.
