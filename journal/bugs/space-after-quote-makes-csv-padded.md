# A space after a closing quote made a CSV file count as padded

**Found by:** an independent model tester of the `load` fixes.

**How it showed:** With `--no-header` and a space after the closing quote of the first row, `load` ended with exit code 0 and stored a later value
without its leading space. No release had it.

**Cause:** The [trial of the padded layout](headerless-padded-csv-with-json-in-first-row.md) ran after any parse error in the first row. It
ignores quoted fields and its reader accepts spaces after a quote, so it needed no evidence of padding.

**Fix:** That trial counts only if an unquoted field of the first row starts with a space and a quote. The file is refused, with its line number.

**Failed attempt:** A search of the first line's text also matched inside a quoted value, which another tester found.

**Cost:** None.

**Test:** The case with `"Ann" ` in `FileStagerTest.removesPaddingWithoutHeaderBesideEmptyFieldsAndQuotedDelimiters`, and
`spaceBeforeQuoteInsideQuotedValueIsNotPadding`. Each fails without its fix. The finder's script passes.
