# `load` stored corrupt text for UTF-16 without a byte order mark

**Found by:** an independent model tester.

**How it showed:** The key `A1` was stored with a NUL around each character, and `load` succeeded.

**Cause:** The bytes were valid UTF-8, and the matching of column names ignored NUL.

**Failed attempt:** A file was refused if every delimiter and line end in its first 4,096 characters had a NUL on the same side. A character such as 上 (U+4E0A) contains the byte of a line end, and defeated that.

**Fix:** Without `--encoding`, any NUL in the first line is refused, and with `--no-header` any NUL in the file. A NUL in a name prevents a match.

**Cost:** A file without a header is read once more, and needs `--encoding UTF-8` if it really has NULs. A UTF-16 file of one non-Latin value and no line end has no NUL, and cannot be told from UTF-8 if it is valid as that.

**Test:** `FileStagerTest.requiresEncodingOfUtf16WithoutByteOrderMark` and `keepsNulCharactersInUtf8Values`.
