# One object that could not be deleted stopped collection and all of a node's writes

**Found by:** a lead from an independent model tester, who read the code; it was not run on processes.

**How it showed:** By the code, a denied `DELETE` was repeated indefinitely. The node starts no deletion while one is unfinished, and refuses every write while any request is being denied.

**Cause:** `RetryingStore` treated garbage like a manifest, which must be written.

**Fix:** A denied deletion ends with a warning. The sweeps of files, log slots and dropped shards find the object again.

**Cost:** A bucket that starts to deny all deletions no longer fails `/health`; it grows, and the log says why.

**Test:** `RetryingStoreTest.endsDeniedDeletionWithoutRefusingWrites`, and `repeatsDeletionThroughOutage` for other errors.
