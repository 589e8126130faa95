# `load` accepted integers that their writer had rounded

**Found by:** an independent model tester.

**How it showed:** Two ids saved as `1.23457E+11` became one `DECIMAL(20,0)` key. 2^60, which pandas writes to JSON as `1.152921505e+18`, was stored rounded in BIGINT.

**Cause:** The check covered only text for INT and BIGINT.

**Fix:** An exponent that replaces digits is also refused in text from 1e11 for a DECIMAL of scale 0, and in a JSON number from 2^53 for that and BIGINT. Smaller numbers such as `1.5e3` still load, as does any exponent in a DECIMAL with a fraction.

**Cost:** An exact `1e18` must be written as plain digits.

**Test:** `FileStagerTest.refusesLargeIntegerWhoseExponentReplacesDigits`.
