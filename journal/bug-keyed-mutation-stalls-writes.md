# An UPDATE or DELETE with a subquery takes minutes on a merged wide table

Found by an independent model tester. It is open, and has no test, because no test asserts speed.

**Symptom.** `DELETE FROM t WHERE n NOT IN (SELECT id FROM u)` matched 90,000 of 100,000 merged rows of 42 columns. On a busy machine it
took 197 and 223 s, against 2.3 s before [subqueries selected keys](bug-subquery-result-applies-to-newer-row.md). One-row writes to that table
waited for up to 26 s. Another tenant was not affected. That change is kept, because without it such a statement deleted 266 of 1,754 new rows.

**Cause.** `ScanSplits.KeySplit` decodes a page of every column for each key, once for the check and once for the change. What blocks the
writes was not traced. A scalar subquery's value is also sent once for each key.

**Untried fix.** Read the sorted keys of a part by page.
