# A decimal of more than 38 digits silently became a DOUBLE

**Found by:** an independent model tester.

**How it showed:** A parameter of scale 36 was stored with 17 digits, and `DELETE ... WHERE id = ?` with trailing zeros removed three
neighboring keys.

**Cause:** The parser and `TypeRules.createLiteral` converted such a number to DOUBLE before its use was known.

**Fix:** Trailing zeros are dropped. A number that is still too long stays untyped: a cast or assignment rounds it once, a comparison
replaces it by a value of the same order, and exact arithmetic refuses it.

**Cost:** Such a number alone in a select list, or in exact arithmetic, now needs a CAST.

**Test:** `SelectTest.decimalOfMoreThan38DigitsIsExactOrRefused`.
