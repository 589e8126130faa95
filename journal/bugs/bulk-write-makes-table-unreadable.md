# A write above 64 MiB makes a table with long keys unreadable

Fixed. Found by an independent model tester (`v4_bulk/bulk_write_makes_table_unreadable`), with no fault.

The third ingest of 80 rows with keys of 1 MB was acknowledged. Every query of the table then failed, because the shard "does not fit in the memory of its new owner". No merge or restart helped.

The leader logged bulk entries without credit or a grant. The reopening after the commit found the page keys too large, and left the shard unloaded.

The owner now reserves the files' metadata before it [grants the record](../bulk-admission.md), and the third ingest is refused. The shard keeps that reservation until it is open again, so a concurrent commit cannot take the room between the release and the claim, and the reopening does not judge it a second time.

**Cost.** One exchange with each owner before the commit record.

Tests: `refusesFilesAboveMetadataShare` and `refusesSecondCommitWhileFirstShardIsBetweenClaims` in `BulkAdmissionTest`.
