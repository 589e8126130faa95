# timestampdiff missed a month that ended on the 1st

**Found by:** an independent model tester, by a comparison with DuckDB.

**How it showed:** From 2024-01-31 10:00 to 2024-03-01 09:00 it counted 0 months.

**Cause:** `ChronoUnit.MONTHS.between` moves the end back by a day if its time is earlier, and then compares February 29 with the 31st.

**Fix:** The day and the time are compared together.

**Cost:** None measured.

**Test:** `ExactValuesTest.returnsExactValue`.
