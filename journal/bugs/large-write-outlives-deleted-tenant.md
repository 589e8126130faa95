# A large write outlives its tenant, table or token

Fixed. Found by an independent model tester (`v4_operations/large_write_outlives_deleted_tenant`).

Of two ingests above 64 MiB into one table, the second stayed open for over 100 s after `tenant delete`, with its rows in the bucket. After a rotation, a write with the old token kept waiting for the pool.

A dropped shard has no owner that aborts the first begin record, and the coordinator of the second checked only its client and its timeout.

Every wait of a coordinator now checks the token and the tables. A coordinator also [aborts its own begin record](leftover-staged-file-blocks-large-writes.md).

**Cost.** A few lookups in the catalog replica for each poll.

Tests: `endsWithTenant` and `endsWithToken` in `BulkWaitTest`.
