# A bulk commit ignores the limits on file metadata and on files

Fixed. Found by an independent model tester (`v4_limits/bulk_commit_ignores_metadata_limit`), with no fault.

With a heap of 2 GiB, small ingests of 1 MB keys were refused after 240 rows. Ingests of 100 rows were all acknowledged, and the third [made the table unreadable](bulk-write-makes-table-unreadable.md). By the same omission, each commit added a sorted run beyond `--max-backlog-files`, and could use the takeover reserve of metadata.

An owner now judges the runs and the metadata of all its shards as one write, against the tenant's share of the admission limit. If merges can make room, the coordinator repeats the record every second until its timeout. Otherwise it fails at once. See [the design](../bulk-admission.md).

**Cost.** An `UPDATE` of a whole table needs room for the old and the new files until they are merged.

Tests: `judgesAllShardsOfNodeAsOneWriteAndKeepsNoReservation`, `waitsForMergeThatFreesMetadata`, `waitsForMergeOfRunsAtFileBound` and `namesFileBoundAtTimeout` in `BulkAdmissionTest`.
