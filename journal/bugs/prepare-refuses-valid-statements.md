# Preparing refused valid statements

**Found by:** an independent model tester.

**How it showed:** `OFFSET ? * ?` and `order_date > ? - 7` failed in `prepareStatement`, and so did `ln(extract(EPOCH FROM now()))` in an
UPDATE. `7 / ?` with a uint64 gave 3.5.

**Cause:** Describing gave an unbound parameter a type from its operator alone, and used 1970 as the current time. A uint64 was bound as a
DECIMAL.

**Fix:** If describing fails, it is repeated with arithmetic on unbound parameters taking the type of its use. It uses the current time. A
uint64 below 2^63 is bound as an integer.

**Cost:** An invalid statement with parameters is bound up to four times.

**Test:** `SelectTest.preparesArithmeticWhoseUseGivesItsParametersTheirType` and `describesConstantAtCurrentTime`;
`FlightSqlProtocolTest.bindsUnsignedLongAsInteger`.
