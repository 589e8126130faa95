# Three `{fn ...}` escapes had other meanings than JDBC defines

**Found by:** an independent model tester of the clients and connectors, as an untried lead.

**How it showed:** By the code: `{fn LOG(100)}` was 2, `{fn DAYOFWEEK(d)}` was 0 for a Sunday, and `{fn LENGTH(s)}` counted trailing spaces.

**Cause:** The parser dropped the braces and called the dialect's function of that name.

**Fix:** Within the escape they are `ln`, `dayofweek` plus 1, and the length after `rtrim`. The plain functions are unchanged.

**Cost:** None known.

**Test:** `JdbcDriverTest.evaluatesEscapedFunctionsAsJdbcDefinesThem`. The test was not run without the fix.
