# A merge that was installed during a handover revived dropped rows

**Found by:** the simulation, in seed 328225 at b8cd3657, one of 72,500. The handover of 4b18513a introduced it, so no release has it.

**How it showed:** For up to 3 s, the former owner of a shard answered queries with rows of a dropped partition. The stored files and the next owner were right,
but a statement could have copied such rows.

**Cause:** A table edit first commits the installs whose manifest swap is queued, and finds them in the list of jobs. A handover empties that list, and the shard goes on to
apply the log and answer queries. The install was then committed after the drop, with the bitmaps from before it. `ShardTable` documented that this is impossible, but noticed it only
if an input was a base file, which the edit replaces by a copy.

**Wrong guesses:** The row had a tombstone and a late upsert with a tied version, so the version filter and the recovery of bitmaps were suspected first. A dump of each manifest's rows
showed that those two changes belonged to another shard.

**Fix:** `ShardTable.commitInstall` refuses every install that was prepared before a table edit. The former owner then keeps the inputs, which give the same answers. A list of
queued installs beside the jobs would also have fixed this path, but would have left the table's rule to its callers.

**Test:** `HandoverTest.appliesPartitionDropWhileSwapOfInstallIsInFlight`, which fails without the rule `TABLE_REFUSES_INSTALL_FROM_BEFORE_EDIT`.
