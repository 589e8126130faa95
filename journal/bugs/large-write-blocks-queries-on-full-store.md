# On a nearly full store, a large `DELETE` blocks its table's queries

Fixed. Found by an independent model tester (`v4_bulk/large_write_blocks_queries_on_full_store`).

The store had room for the staged files and the begin record, but not for the flush of a feed's rows. Every query of the table then failed after 30 s, also after a restart and after `TRUNCATE`.

An owner applied each bulk record only after flushing all earlier entries. Reads and later entries, the truncation included, waited behind it.

Begin and abort records now take effect in memory, and the next flush stores them, as it does table edits. A commit record is logged only once its owners have [flushed and granted it](../bulk-admission.md), so applying it needs no new object.

**Cost.** The flush precedes the commit record instead of following it, so the write is acknowledged later.

Tests: `readsAndTruncatesWhileStoreRefusesFlushOfBeginRecord`, `readsWhileStoreRefusesFlushOfAbortRecord`, `refusesCommitRecordThatNeedsSpaceOfFullStore`, `appliesGrantedRecordOnFullStoreAfterTakeover` and `endsGrantAtNextRow` in `BulkAdmissionTest`.
