# A query read another base file's rows

**Found by** an independent model tester.

**Symptom.** A base file was replaced with another tenant's of the same schema, size and row count. A node with an empty cache returned the other's values, and a merge would have made them permanent.

**Cause.** A base file is read in ranges, and its checksums covered only its own bytes. The manifest's CRC32C was compared only at the install.

**Fix.** The manifest has the checksum of the file's metadata, which holds those of all pages. Nodes and merges compare it when they open the file. For a file of an earlier release, the read of its end compares the object's CRC32C with a HEAD request. A HEAD with every download would also cover an object that is replaced while it is open, but it doubles the requests of a cold lookup, and downloads the whole object where the store has no CRC32C of it.

**Cost.** 6 bytes for each file in a manifest. One HEAD, beside the GET, for each download of an earlier file's metadata.

**Test.** `LostCacheWriteTest.refusesStoredObjectOfAnotherFile` and `DamagedInputTest.mergeRejectsAnotherValidFile`.
