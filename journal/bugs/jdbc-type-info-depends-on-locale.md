# `getTypeInfo` failed in locales with non-ASCII digits

**Found by:** an independent model tester of the clients and connectors.

**How it showed:** The node refused the driver's query under the locale `ar-EG`.

**Cause:** `%d` wrote the query's numbers in the locale's digits.

**Fix:** `%s` writes them. The driver and the Java client format no other number into SQL.

**Cost:** None.

**Test:** `ServerTypeTest.writesAsciiDigitsInArabicLocale`.
