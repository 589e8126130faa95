# Small writes exhausted a full blob server's reserve

**Found by:** an independent model tester.

**How it showed:** One-row `INSERT`s filled a server with `--max-stored-bytes` of 48 MiB. Queries and `DROP TABLE` then failed, and a restarted node exited with status 507 from its startup check. No data was lost.

**Cause:** `TransferClass.classifyUpload` took every new object of up to 4 KiB for a lease, fence or marker, so small log slots, statement records and files used their reserve. So did every small replica that a server fetched.

**Fix:** The writer names the class of a small object in a header, and the servers pass it on with each replica. Rows get none of the reserve, nor do the log's space check and delayed replicas. Small files and statement records without rows get a quarter, so that `TRUNCATE` and a small flush can still free space. The second quarter is left for what queries, restarts and `DROP TABLE` need.

**Rejected:** Classifying by key: slots with rows, fences and the slots of a takeover have the same keys. Padding beyond 4 KiB, which every small write would pay for on every store.

**Cost:** One header on most PUTs. A full store refuses small writes as it does large ones. Nodes of an earlier release send no header, and use the reserve as before.

**Left:** By the code, the manifests of new tables and the records of `DROP TABLE` still share that quarter, at 8 KiB each of 32 MiB by default.

**Tests:** `ReplicaTest.acceptsNewLeaseAfterSmallSlotsHaveFilledService`, `appliesUploadClassOnPeers` and `keepsDelayedReplicasOutOfReserve`, `FullStoreTest.refusesSmallWriteAndNeedsOnlyControlObjectsForTakeoverAndDrop` and `StatementStoreTest.limitsReserveOfFullStoreForAllRecordsButDropTable`.
