# `load` stored corrupt text for UTF-16 without a byte order mark

**Found by:** an independent model tester.

**How it showed:** The key `A1` was stored with a NUL around each character, and `load` succeeded.

**Cause:** The bytes were valid UTF-8, and the matching of column names ignored NUL.

**Fix:** A file is refused, with a request for `--encoding`, if every delimiter and line end in its first 4,096 characters has a NUL on the same side. A NUL in a name prevents a match.

**Cost:** A UTF-8 file without a header in which every field ends with NUL is refused; it loads with a header. A UTF-16 file without a header still passes if it is valid UTF-8 and one of its non-ASCII characters contains the byte of a delimiter or line end.

**Test:** `FileStagerTest.requiresEncodingOfUtf16WithoutByteOrderMark` and `keepsNulCharactersInUtf8Values`.
