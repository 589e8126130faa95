# Repeated partition drops stop a table's merges

**Found by:** a model tester. Beside five drops a second, an idle pool installed no merge in 50 s, and the table's feed was refused for 43 s.

**Cause:** Every table edit fences the shard's jobs, and none is planned until the edit is flushed. A merge is installed only if the
flush, the planning and the job fit between two drops.

**Open.** `RepeatedDropTest.installsShortMergeBetweenDrops` and `installsMergeThatIsLongerThanDropInterval` are expected failures.
