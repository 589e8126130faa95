# With a full store, TRUNCATE made its table unreadable and impossible to drop

**Found by:** an independent model tester of merges and storage.

**How it showed:** `TRUNCATE` never returned. Every later query and `DROP TABLE` of the table failed after 30 s, so no space could
be freed.

**Cause:** A release stopped serving and then waited without a timeout for a flush that the store refused. A drop queued behind
it. `DROP PARTITION`, retention, `ADD COLUMN` and a move use the same release.

**Fix:** While the store refuses writes, a release cancels its flush after a second and leaves the rows in the log, as a crash
does. It then omits the removal of rows, which assumes that all are in files. A repeat is refused with the cause, without another
release. A cancelled flush also no longer counts as waiting rows of the node, which it did for good after a drop.

**Failed attempt:** With only that, the reproduction still failed. The truncation also waited for an admitted write that the log
could not store. That wait now ends after 8 s, with a release that removes no row.

**Rejected:** A truncation without a flush. Its swap would have to carry the request ids of the unflushed rows, whose checkpoint
may need the store too.

**Cost:** In a full store, `TRUNCATE` and `DROP PARTITION` fail with `UNAVAILABLE` for a shard with unflushed rows. `DROP TABLE`
works.

**Test:** `FullStoreTest`, in simulation. It fails without the fix. The reproduction passes.
