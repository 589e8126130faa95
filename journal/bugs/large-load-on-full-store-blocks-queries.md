# A large load fills the store, and keeps it full until its timeout

Fixed. Found by an independent model tester (`v4_operations/large_load_on_full_store_blocks_queries`).

The staged files of a 70 MiB ingest left too little space for the flush that its begin record needed. Lookups in that table [waited for the flush](large-write-blocks-queries-on-full-store.md), and the load kept its files for the whole query timeout.

Besides that fix, a load now fails with "The object store refuses writes" and deletes its files, whoever meets the refusal:

| Refused | The coordinator learns it from |
|---|---|
| A staged file | Its own store client |
| The flush before the begin record, or the filtered rows | The manifest's `bulk_failure`, after 2 s. A full store still replaces objects |
| The sorted files | The same, after two attempts in a row have reported it. A run with real processes showed this case after the first fix: the job had been interrupted 23 times in 90 s |
| The flush or the copies before the commit record | The owner's answer to the demand |

**Cost.** A store that is full for a few seconds fails a load that would have waited.

Tests: `BulkWaitTest.failsWhileStoreRefusesStagedFiles`, and `readsAndTruncatesWhileStoreRefusesFlushOfBeginRecord` and `failsWhenFullStoreRefusesSortedFiles` in `BulkAdmissionTest`.
