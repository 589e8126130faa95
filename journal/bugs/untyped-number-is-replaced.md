# IN and nullif used another number than their first operand

**Found by:** an independent model tester, as a lead for `IN`; the developers found the other forms.

**How it showed:** With a `BIGINT` n of 1800000000000000001 and a `DOUBLE` x, `'1800000000000000002' IN (n, x)` was true, and so was the same
with a number of more than 38 digits near n. For such a number just above 1, `nullif(number, 2)` gave 1.5, and `number IN ('1.5', 2)` was true.

**Cause:** `IN` resolved an untyped operand once, in the common type of its list. A comparison replaces a number of more than 38 digits by one
that has the same order within the other side's type. `nullif` returned that replacement, and `IN` compared it with untyped elements.

**Fix:** An exact element is compared with the operand itself if the list's type is `DOUBLE`. Where the value of such a long number is needed,
it is refused, as in arithmetic.

**Cost:** None.

**Test:** `SelectTest.untypedOperandOfInIsComparedInTypeOfEachElement` and `decimalOfMoreThan38DigitsIsNotReplacedByAnotherValue`, which fail
without the fix.
