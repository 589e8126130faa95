# One write above 64 MiB ends its node at every start

Fixed. Found by an independent model tester (`v4_bulk/bulk_write_exhausts_node_heap`), with no fault.

An `INSERT ... SELECT` of 3,400,000 rows into 1,000 columns was acknowledged by a node with a heap of 512 MiB. The node then exited with `OutOfMemoryError`, again within 9 s of each restart.

The sorted files had 614 MB of metadata, against a limit of 150 MB. Nobody compared them with it before the commit record, and a claim estimated only page keys, not the 64 bytes for each page of each column.

Owners now [grant the commit record](../bulk-admission.md), and refuse this one with `RESOURCE_EXHAUSTED` and the limit's name. A manifest states each file's pages and columns, so a claim counts all metadata and leaves a shard that does not fit unloaded. For files of 0.4.0, the first claim reads those counts from the footers, one file at a time. A node that 0.4.0 left in this state therefore starts, serves its other tables and drops this one.

**Cost.** The refusal comes after the sort. The first claim after an upgrade reads each footer twice and takes one more manifest swap. A shard that 0.4.0 served with metadata above 48% of the heap capacity is unloaded until its node has a larger heap.

Tests: `BulkAdmissionTest.refusesFilesAboveMetadataShare` and `FileMetadataLimitTest`.
