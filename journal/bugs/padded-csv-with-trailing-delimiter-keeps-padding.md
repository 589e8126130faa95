# `load` kept the padding of a CSV file whose header ends with a delimiter

**Found by:** an independent model tester of `load`.

**How it showed:** With the header `id, sku, name,`, every text value after the first column was stored with its leading space, and the exit code
was 0. In a `VARCHAR` key that makes other keys. Release 0.2.0 has it too.

**Cause:** A header counted as padded only if every field started with a space, the empty one after the last delimiter included.

**Fix:** An empty field of the header is no evidence, as in a file without a header.

**Cost:** None. Rows that 0.2.0 loaded from such a file still have their spaces.

**Test:** `FileStagerTest.removesPaddingIfHeaderEndsWithDelimiter`, which fails without the fix.
