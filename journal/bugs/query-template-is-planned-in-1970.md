# A valid query failed because its template was planned in 1970

**Found by:** an independent model tester (`v4_reads/query_template_is_planned_in_1970`).

**How it showed:** With a parameter in `WHERE`, `LIMIT current_date - DATE '2020-01-01'` failed with "LIMIT is -18262".

**Cause:** After the query was planned, its template was planned with a placeholder time, and that error reached the client.

**Fix:** `StatementCache` treats an invalid template as no template. One whose shared part reads the time was never kept.

**Cost:** None.

**Test:** `ExactValuesTest.parameterizedQueryUsesOnlyCurrentTime`.
