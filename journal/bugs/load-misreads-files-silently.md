# `load` stored other values than the file had

**Found by:** an independent model tester of the clients area.

**How it showed:** With exit 0, it split a tab-separated file at a comma, rounded 9007199254740993 for a DOUBLE, changed the last digits of a large JSON decimal, and loaded the first members of a truncated gzip file. It also cut nanoseconds, which can merge keys.

**Cause:** The first delimiter that fitted one line won. Numbers went through `doubleValue()`. The correction for pandas' doubles ran on any number with extra zeros. `GZIPInputStream` takes a bad member header for the end.

**Fix:** Without a header, 100 rows select the delimiter, and a tie asks for `--delimiter`. An integer without an exponent must equal its double, and a time must fit microseconds. The correction applies only if its result has at most 15 digits. Commons Compress reads gzip, which is recognized by its signature and so works on standard input. A header that starts with `PAR1`, the JSON `[]`, signed years, and pandas' dates of early 1970 are now accepted. Spark's escape `\"` is still refused.

**Cost:** Two more jars, Commons Compress and Commons Lang. Files with nanoseconds must be cut to microseconds by their writer.

**Test:** `FileStagerTest`. The new cases fail without the fix.
