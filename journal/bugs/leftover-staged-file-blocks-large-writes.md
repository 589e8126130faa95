# One staged file that outlives its deletion blocks a table's large writes

Fixed. Found by an independent model tester (`v4_store/leftover_staged_file_blocks_large_writes`).

The store denied the deletion of a cancelled ingest's staged files, or a PUT landed after it. The next large ingest then waited until its deadline.

The absence of the first staged file was the only signal for an abort, and a shard has one open begin record.

A coordinator that ends without a commit now sends an abort record. The leader ends the begin record when that call arrives, even if a full store or a dropped shard keeps it out of the log, and when another begin record finds its sender revoked. The missing file remains the signal for a begin record whose answer the coordinator never got.

**Cost.** None measured. The leftover file stays until the next sweep.

Test: `BulkAdmissionTest.beginsNextCommitAlthoughStagedFileRemains`.
