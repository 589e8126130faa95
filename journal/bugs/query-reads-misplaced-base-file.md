# A query read another base file's rows

**Found by** an independent model tester.

**Symptom.** A base file was replaced with another tenant's of the same schema, size and row count. A node with an empty cache returned the other's values, and a merge would have made them permanent.

**Cause.** A base file is read in ranges, and its checksums covered only its own bytes. The manifest's CRC32C was compared only at the install.

**Fix.** The manifest has the checksum of the file's metadata, which holds those of all pages. Nodes and merges compare it when they open the file. For a file of an earlier release, the read of its end compares the object's CRC32C with a HEAD request.

An object can also be replaced while it is open. Its pages then fail, but the sections of its key index hold their own checksums. So base file version 4 adds a salt to those, a hash of the merge's output prefix and the file's first key. A HEAD with every download would have covered earlier files too, but it doubles the requests of a cold lookup, and downloads the whole object where the store has no CRC32C of it.

A version 3 file has no salt. Each range of its key index or metadata must now come with the ETag of an object whose CRC32C a HEAD has shown. Another ETag causes another HEAD, so a restore of the same bytes passes. `If-Match` would need the HEAD before the first GET, and not beside it. An executor that writes version 3 for nodes of 0.4.0 omits the metadata's checksum, because that now stands for a salt too.

**Cost.** 6 bytes for each file in a manifest. Nodes refuse executors of 0.4.0. One HEAD, beside the GET, for each open file of an earlier release whose key index or metadata is downloaded.

**Test.** `LostCacheWriteTest.refusesStoredObjectOfAnotherFile`, `readsNoKeyIndexOfAnotherStoredFile`, `readsNoKeyIndexOfAnotherStoredFileOfFormatVersion3` and `DamagedInputTest.mergeRejectsAnotherValidFile`.
