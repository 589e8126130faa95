# The rerun of a load revives rows after a statement has used its id

**Found by:** an independent model tester, with no fault.

**How it showed:** A script ran `load` and then a `DELETE` with the same `--producer-id`. Its second run stored the file again, and skipped the `DELETE` as a repeat.

**Cause:** `load` took any batch of the flag's value for a load by 0.3.0, and then sent that release's request instead of repeating its own.

**Fix:** The first run records which requests it sends, and later runs follow that record. Checking for the load's own id would miss an attempt that is still in flight. It costs one more log write.

**Test:** `LoadRerunTest.recognizesRepeatOfLoadWhoseProducerIdAStatementHasUsed`.
