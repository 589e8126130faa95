# Late rows during a bulk commit make its table unreadable

Fixed. Found by an independent model tester (`v4_followups/bulk_commit_repeats_rows_beyond_backlog_bound`).

While 300,000 rows of 1 kB waited for the pool, a feed wrote lower versions of their keys. After the commit the backlog was 330 MB, with a bound of 215 MB, and with the pool stopped every query failed.

The owner copies each sorted row that a late row would hide. It wrote the copies as delta files, after the commit record and without admission.

The copies are already in key order, so the owner now writes them as base files, before it [grants the record](../bulk-admission.md). They add no rows to the backlog, and their run and metadata are reserved with the sorted files.

**Cost.** The owner encodes Parquet for these rows. Writes to the shard wait meanwhile, and queries no longer do.

Tests: `repeatsHiddenVersionsOutsideBacklog` and `comparesVersionsInGroupsOfSortedFiles` in `BulkAdmissionTest`.
