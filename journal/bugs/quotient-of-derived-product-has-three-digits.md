# A quotient of a product from a subquery had three digits after the point

**Found by:** an independent model tester of the query fixes.

**How it showed:** With `price * quantity` as a column of a `WITH` query, `floor(2999.99 / 1000.00)` was 3, also in 0.2.0. After the check for small quotients, most other quotients of such a column were refused.

**Cause:** A quotient reserved all integer digits of a column's type, and that product is a `DECIMAL(37, 2)`.

**Fix:** A column of precision 36 or more counts like a product, and reserves 20 digits. Any other reserves at most 26, which leaves 12 after the point.

**Cost:** A quotient beyond those digits is an overflow error, where 0.2.0 computed it with few digits after the point. A `CAST` of the quotient selects another scale.

**Test:** `SelectTest.quotientOfProductFromSubqueryKeepsItsDigits`.
