# A padded CSV file without a header was refused if its first row had JSON

**Found by:** an independent model tester of the clients.

**How it showed:** `load --no-header` refused a file with a space after each delimiter and quoted JSON in its first row, as invalid CSV.

**Cause:** The padded layout was tried only after an earlier row had shown padding.

**Fix:** It is also tried if no row fits otherwise, and is selected if the first row has a space before a quote, all sampled rows then fit, and every unquoted field is padded.

**Failed attempt:** Without the first condition, a space after a closing quote selected the padded layout too, and values lost their leading space. A tester found that.

**Cost:** One more read of the first 100 rows for each delimiter that does not fit.

**Test:** `FileStagerTest.removesPaddingWithoutHeaderBesideEmptyFieldsAndQuotedDelimiters`, which fails without the fix.
