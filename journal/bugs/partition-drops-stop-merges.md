# Repeated partition drops stop a table's merges

**Found by:** a model tester. Beside five drops a second, an idle pool installed no merge in 50 s, and the table's feed was refused for 43 s.

**Cause:** Every table edit fences the shard's jobs, and none is planned until the edit is flushed. A merge is installed only if the
flush, the planning and the job fit between two drops.

**Fix, for short merges:** After 64 edits, or edits over 5 s, the leader delays the table's next edit until the owners have flushed, have
planned, and have ended those jobs, or for 5 s. Owners now plan at the first tick after the flush. The leader keeps the time, because
pauses that each owner timed for itself could follow each other without a gap. Three runs then installed 28, 89 and 59 merges, and the feed's longest gap
was 0.5 s.

**Cost:** Those runs made 170, 217 and 198 drops, of the 260 that their interval allows. With the pool down, each pause takes the full 5 s.

**Test:** `RepeatedDropTest.installsShortMergeBetweenDrops`, which failed without the fix, and `continuesDropsWhileQueuedMergeHasNoExecutor`.

## Open: long merges

A merge that takes longer than both the pause and the interval of the drops never ends.
`RepeatedDropTest.installsMergeThatIsLongerThanDropInterval` is an expected failure. A longer pause is no fix: the time of a drop would then
depend on the table's size, because each drop causes a rewrite of the files that it overlaps.

The following design was traced through the code, but not built. It changes the rule that keeps removed rows from coming back, and needs more
testing than was possible before the release.

1. A drop fences no job. It appends its tombstone to a list of each job. All of a job's rows precede that tombstone, so it applies to the
   outputs as it does to the inputs. A job that is planned before the flush starts with the unflushed tombstones.
2. `ResultInstaller` adds the list to the outputs, both in the manifest swap and before `ShardTable.prepareInstall`.
3. An edit replaces every `BaseFile` by a copy, so a `PreparedInstall` cannot be committed after it. The install must find its inputs by name, and
   apply later tombstones in its catch-up. Preparing again would starve as merges do now.
4. A flush removes no input of a job, unless all rows of all its inputs are dropped, which ends the job. A truncation and an added column still fence.
5. The simulation needs the removal of step 2 as a safety rule.
