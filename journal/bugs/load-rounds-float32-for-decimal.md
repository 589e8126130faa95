# `load` changed a 32-bit float that its DECIMAL column could hold

**Found by:** an independent model tester of the clients and connectors.

**How it showed:** The Parquet float 1234567.25 became 1234567.20 in `DECIMAL(12,2)`.

**Cause:** The conversion always used the float's shortest digits.

**Fix:** It uses the exact value if that fits the scale. A fraction whose shortest form has at most 6 digits, such as 0.1, keeps that form.

**Cost:** A float that was written as 1234567.2 is the same value, and loads as 1234567.25 too.

**Test:** `FileStagerTest.keepsExactValueOfFloatThatFitsDecimalColumn`.
