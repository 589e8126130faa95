# `SELECT extract(epoch FROM now())::numeric` failed at random over Flight SQL

**Found by:** an independent model tester.

**How it showed:** 62 of 300 runs got `NOT_FOUND` from `DoGet`, without any DDL. It was a regression of the check of announced types.

**Cause:** A constant's cast to a plain `DECIMAL` took its scale from the value, so the two plans of one query had different types.

**Fix:** An operand that depends on `now()` is cast like a column.

**Test:** `AnnouncedColumnsTest.acceptsTicketWhoseResultDependsOnTheTime`.
