# JDBC getters returned other values than were stored

**Found by:** an independent model tester of the clients area.

**How it showed:** The year 12026 was read as 2026. `getDate` dropped a time of day, and `getBigDecimal` of 2^62 ended in zeros. `getColumns` ignored the pattern escape and matched with regard to case.

**Cause:** Dates were parsed from Avatica's text, which has four year digits, and doubles from their shortest text.

**Fix:** The day number comes from the Arrow vector. A time other than midnight is refused as a date. A double above 2^53 converts exactly. The driver matches column patterns itself and reports how names are stored.

**Rejected:** Arrow's other date getters, which all pass through the JVM's time zone and the Julian calendar.

**Cost:** `ArrowInternals` reaches four non-public members of the Arrow driver by reflection, so the driver needs exactly that version.

**Test:** `JdbcDriverTest`: `readsDatesAndTimesOfEveryYear`, `readsDatesAcrossBatches`, `keepsTimeOfDayAndDigitsOfLargeDouble` and `matchesColumnPatternsWithEscapeAndWithoutCase`. All but the second fail without the fix.
