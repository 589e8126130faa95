# `load` skipped a file that was edited back, if the run in between had other paths

**Found by:** an independent model tester.

**How it showed:** With one producer id, the loads of `a`, of an edited `a` with `b`, and of the first `a` ended with "Stored nothing" and the edited value.

**Cause:** Edits were recorded for the whole list of paths, so the second run did not touch the record of the first.

**Fix:** Each file's edits are counted too, and the sum is part of what the list's record compares. With `--producer-id` that costs a read for each file and a write for each new or edited one, 64 at a time.

**Test:** `LoadRerunTest.loadsFileThatWasEditedBackAfterRunWithOtherPaths`.
