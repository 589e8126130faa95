# `load` refused three kinds of file that 0.2.0 had loaded, without a changelog entry

**Found by:** an independent model tester of the client fixes.

**How it showed:** `load` ended with exit code 1, and loaded nothing, for gzip followed by zeros, for a file without a header that fits two delimiters,
and for JSON whose only time is 1728000000.

**Cause:** The [fixes for misread files](load-misreads-files-silently.md) refuse input that has two readings. Zeros after a gzip member may be
padding or lost members, and that number is 2024 in seconds and a date of 1970 in milliseconds.

**Fix:** The refusals stay. The changelog's upgrade table lists them with their remedies.

**Cost:** Such files need `--delimiter`, `--epoch-unit` or the removal of their padding.

**Test:** `FileStagerTest.readsAllGzipMembersOrRefusesFile`, `asksForDelimiterThatRowsWithoutHeaderDoNotShow` and
`asksForUnitOfTimeThatIsWholeDaysInMilliseconds` check the listed behavior.
