# A RANGE frame failed or was wrong at the limits of its key's type

**Found by:** an independent model tester, as a lead; the developers found the infinite offset.

**How it showed:** `ORDER BY n RANGE 1 PRECEDING` failed with an overflow if a `BIGINT` n had the type's minimum. With an infinite offset, the
frames of infinite `DOUBLE` keys were empty or included NaN.

**Cause:** A bound was the key plus or minus the offset, in ordinary arithmetic.

**Fix:** An integer bound saturates if it is a start that precedes or an end that follows. The other two would then include the current row,
so they are computed as a `DECIMAL`. A bound of infinity minus infinity excludes no number, as in PostgreSQL. A bound of more than 38 digits, or
outside the range of a time type, is still an overflow.

**Cost:** One comparison for each row and bound. A frame that starts after or ends before the current row sorts a `BIGINT` key as a 16-byte
decimal. Neither was measured.

**Test:** `SelectTest.rangeFrameExtendsBeyondLimitsOfType`, which fails without the fix.
