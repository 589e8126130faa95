# A CSV row with a wrong field count loaded with shifted values

**Found by:** an independent model tester.

**How it showed:** Under `id,amount,tax_rate,quantity` with `quantity` ignored, `2,0.2,7` stored a tax rate of 7. Under a header with a trailing delimiter, rows of three and four fields loaded together.

**Cause:** A named but ignored last column counted as a trailing delimiter, and row widths were compared only above the header's.

**Fix:** A row needs every named field, and all rows need the same width. A row with a value only in its first field may be wider.

**Cost:** A valid file in which only some rows have the header's trailing delimiter is refused.

**Test:** `FileStagerTest.refusesRowThatLacksIgnoredColumn` and `refusesMixedWidthsUnderHeaderWithTrailingDelimiter`.
