# An unquoted comma shifted the values of a CSV row

**Found by:** an independent model tester of the clients and connectors.

**How it showed:** Under `id,amount,discount`, the row `2,1,234.50,` loaded as amount 1.00 and discount 234.50.

**Cause:** Each row could have blank extra fields, which counted as trailing delimiters.

**Fix:** A row with more fields than the header is refused if another row has fewer, unless only its first field has a value. If all rows have the extra fields, a note says that they were skipped.

**Cost:** A file in which only some rows have a trailing delimiter that the header lacks is refused. A file whose rows are all shifted alike still loads, with the note.

**Test:** `FileStagerTest.refusesTrailingDelimiterThatOtherRowsLack`.
