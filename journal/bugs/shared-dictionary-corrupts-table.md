# One Arrow dictionary for two value types corrupted a table

**Found by:** a model developer, by reading, and confirmed on a real node.

**How it showed:** A malformed ingest gave the dictionary id of an `int64` column to a second column, and was acknowledged. An `INT` column then held 2^40, which
was returned as 0. With a `VARCHAR` column, the log record could be neither applied nor replayed, so its shards did not open again. Text entries in a `DECIMAL`
column gave `INTERNAL` errors, and arbitrary numbers after a merge. Another tenant's requests did not fail.

**Cause:** `ArrowStreamDecoder` decoded a dictionary in the type of its first column, and labelled each column with its own declared type.

**Fix:** Such a schema gets `INVALID_ARGUMENT`. Columns of one value type can still share a dictionary. Parameter streams use the same decoder.

**Cost:** None. A table that already has such rows is not repaired.

**Test:** `DictionaryDeltaTest.acceptsSharedDictionaryOnlyForEqualValueTypes` fails without the fix.
