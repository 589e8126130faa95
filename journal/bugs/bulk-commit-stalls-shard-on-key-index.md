# A bulk commit stops its shard while delta keys are searched

Fixed. Found by an independent model tester (`v4_bulk/bulk_commit_stalls_shard_on_key_index`), with a cache smaller than the new key index.

After an ingest of 100,000 rows with keys of 900 bytes, no lookup was answered for 30 to 33 s. The shard had 20,000 un-merged rows.

The commit reopens the shard, whose delta files are then older than a base file. Their keys must be searched before the first query, and each batch of them read the index from the store again.

`DeltaRowSearch` now groups all such rows by page, and reads each page once and ahead of its use. For a bulk commit the owner [opens the next table](../bulk-admission.md) before the commit record, while the old one serves. The longest gap in that case is under a second.

**Cost.** The shard's memtable and metadata exist twice during the commit. Without free memory for that, and after a takeover, queries wait for the one pass.

Tests: `DeltaRowSearchTest` and `BulkAdmissionTest.readsDuringLongPreparationAndReadsNoFileAfterIt`.
