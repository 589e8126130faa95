# Large rows were split into too many overlapping files

**Found by:** the authors, from an independent model tester's [lead](merge-and-pool-leads.md). It was not run on processes.

**How it showed:** By the code, a grant of over 30 files with keys of 1 MB exceeds 64 MiB, which fails its job.

**Cause:** If the partition column is not the first key column, a merge wrote up to eight files for each key interval, whatever the size of a row. A later merge takes overlapping files together. It holds a page and all page keys of each, and its grant has two keys of each.

**Fix:** The number of such files times the average row size is at most 512 KiB, or there is one file.

**Cost:** With rows above 64 KiB more partitions share a file, so queries and `DROP PARTITION` skip or remove fewer whole files.

**Left:** Files that are already written stay as they are, and nothing limits the size of a grant itself.

**Test:** `OutputFilesTest.writesNoOverlappingFilesOfLargeRows`, which fails without the fix.
