# The rerun of a load applied twice after a rename or concurrent loads

**Found by:** an independent model tester. No release had the bug.

**How it showed:** A rerun with the same `--producer-id` restored deleted rows after `RENAME TO`, and after concurrent loads that shared the id with a statement.

**Cause:** The derived producer id included the table's name. To recognize loads of 0.2.0, a marker id also recorded which content could use the flag's value itself. It admitted only one file, and its read and write were not atomic.

**Fix:** The marker is removed. The id is a function of the flag's value and the content.

**Cost:** [A load of several batches by 0.2.0 is not recognized](load-repeats-rows-after-upgrade.md).

**Test:** `LoadRerunTest.recognizesRepeatOfLoadAfterTableRename`.
