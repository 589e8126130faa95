# Small writes exhausted a full blob server's reserve

**Found by:** an independent model tester.

**How it showed:** One-row `INSERT`s filled a server with `--max-stored-bytes` of 48 MiB. Queries and `DROP TABLE` then failed, and a restarted node exited with status 507 from its startup check. No data was lost.

**Cause:** `TransferClass.classifyUpload` took every new object of up to 4 KiB for a lease, fence or marker, so small log slots, statement records and files used their reserve. So did every small replica that a server fetched.

**Fix:** The writer names the class of a small object in a header, and the servers pass it on with each replica. Rows get none of the reserve, nor do the log's space check and delayed replicas. Small files and statement records without rows get a quarter, so that `TRUNCATE` and a small flush can still free space. What queries, restarts and `DROP TABLE` need gets three quarters instead of half, so a node also starts on a store whose half an earlier release has exhausted.

**Rejected:** Classifying by key: slots with rows, fences and the slots of a takeover have the same keys. Padding beyond 4 KiB, which every small write would pay for on every store.

**Cost:** One header on most PUTs. A full store refuses small writes as it does large ones. A quarter of the reserve, instead of half, is exclusive to `If-Match` writes. Nodes of an earlier release send no header, so all their small objects count as `CONTROL`.

**Second defect:** The manifests of new shards, the log slots of their claims and of those after `TRUNCATE` and `ADD COLUMN`, and by the code the records of `DROP TABLE`, could still exhaust the share of `CONTROL`. Each takes 8 KiB of at least 64 MiB by default. A stream whose checkpoint exceeds 3 KiB cannot trim those slots. With a share of 9 MiB and 136 shards, the first timeout came at the 34th `CREATE TABLE` of 16 shards, the 99th `ADD COLUMN` and the 118th `TRUNCATE` of 4 shards. `DROP TABLE` then timed out after 15 s in the first case, and took 12 s in the others. A query on another table succeeded, and writes resumed once space was freed. `FullStoreTest.startsNodeAfterManyShardCreations` and `startsNodeAfterManyTruncations` showed it.

No classification of the uploads alone fixed it: a takeover needed the same claim as `TRUNCATE`, and a refused slot blocks the later ones. Checkpoints that span several small slots would allow trimming, but change the stored format.

**Second fix:** With DDL in the log, a leader that knows of a full store refuses `CREATE TABLE` and `ADD COLUMN`, and no statement claims a shard. A new manifest takes nothing of the reserve, and its refusal ends the attempt. `ReserveGuard` refuses partition drops, retention changes and drops of missing tables once the store refuses a one-byte `MAINTENANCE` object. The test runs beside the edits, so each term admits those that arrive before its first result. A fixed number of edits for each term was rejected: the leader does not know the reserve's size. Both simulation tests pass; this was not measured on real blob servers.

**Tests:** `ReplicaTest.acceptsNewLeaseAfterSmallSlotsHaveFilledService`, `acceptsNewLeaseWhileHalfOfReserveIsUsed`, `appliesUploadClassOnPeers` and `keepsDelayedReplicasOutOfReserve`, `FullStoreTest.refusesSmallWriteAndNeedsOnlyControlObjectsForTakeoverAndDrop` and `StatementStoreTest.limitsReserveOfFullStoreForAllRecordsButDropTable`. On real processes, one-row `INSERT`s filled one server with a limit of 48 MiB, and three with disks of 384 MiB. Queries, a node's restart and `DROP TABLE` succeeded, and writes resumed. They also did after the upgrade of a full 0.2.0 store, which created `catalog-version`.
