# Ingest during a slow DELETE ended the storage node

Found by an independent model tester of the isolation area. After about 3 GB of ingest the node exited with
`OutOfMemoryError`.

**Cause.** A statement kept every concurrent write, unreserved, until its evaluation ended.

**Fix.** `ConcurrentWrites` reserves them, and drops them above 256 MiB or the tenant's share. If the statement could then
conflict, it is evaluated again exclusively. Writes that wait for an exclusive statement are reserved too, and refused with
`RETRY_LATER` at the tenant's share.

**Cost.** A slow statement that changes rows during heavy ingest makes that shard's writes wait for one scan.

**Test.** `ConcurrentWritesTest` fails when the reservation and the limit are removed.
