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

## Long merges

A merge that took longer than both the pause and the interval of the drops never ended. It has no reproduction case. A longer pause is no fix: the time of a drop would then
depend on the table's size, because each drop causes a rewrite of the files that it overlaps.

**Fix:** A started merge [outlives a partition drop](../merges-across-drops.md), and its outputs get the drop's tombstone.

**Test:** `RepeatedDropTest.installsMergeThatIsLongerThanDropInterval`, which was an expected failure, `installsLongMergeBesideBurstsOfDrops`, and `MergeAcrossDropTest`. Four rules have removals.

## Slow preparations

**Open.** Each drop restarts the preparation of an install. One that takes longer than both the pause and the interval of the drops never ends. By reading, the download is not repeated, because the block cache keeps a closed file for ten minutes.
What repeats is the check of the cached outputs and the carry-over of visibility.

None of these was built:

| Option | Why not |
|---|---|
| Keep the outputs open between preparations | It saves nothing unless the cache is full |
| Carry a prepared install across the drop | A drop replaces every input's bitmap, file number and change log, and may remove inputs. A mistake in that mapping revives or hides rows |
| Delay the drop, at the leader or at the owner, until the preparation ends | The drop, or every query behind it, would take longer for a larger merge |

**Test:** `RepeatedDropTest.installsMergeWhosePreparationIsLongerThanDropInterval`, an expected failure. With a longer interval, `installsMergeWhosePreparationFitsBetweenDrops` passes.
