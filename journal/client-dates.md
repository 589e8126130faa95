# Date parameters in the client's time zone

**Problem:** pgjdbc's `setDate` sends `2024-03-01 -05` without a type. PostgreSQL has three types of time and a session zone, and Mergepool two types and UTC.
Three patches ([1](bugs/date-parameter-depends-on-jvm-zone.md), [2](bugs/date-parameter-loses-offset.md), [3](bugs/nested-date-parameter-keeps-offset.md)) made the
parameter a local midnight, and searched the expression for that constant wherever it should have been a date. Each missed a path: an added interval, a subquery's column, a folded constant.

| Option | Result |
|---|---|
| A fourth patch | Constants were recognized by identity, which ends at every fold and column |
| A session time zone, as in PostgreSQL | A feature: it would change `date_trunc`, casts and text for every pgjdbc client outside UTC |
| The client's zone for every conversion of a statement that has such a parameter | `t >= date_trunc('day', now())` would change with an unrelated parameter |
| Refuse each nested use | `t >= coalesce(?, ...)` is common, and worked |
| **Infer PostgreSQL's type for every time, and convert where two types meet** | Chosen |

`TimeFrame` is the missing part of the type: local, instant or mixed, and the zone of the parameters that the value is computed from. Columns record it, and
a tag keeps constants from being folded until the optimizer runs. `ClientTimes` converts in comparisons, in choices, in differences and at the statement's edges.
A statement without such a parameter outside UTC has no tag and no conversion.

A mixed value has already converted its dates in UTC when the parameter meets it. Moving the conversion into its branches, as before, breaks grouping keys and cannot
reach a subquery's column. The statement is therefore bound a second time, with the client's zone in all its mixes.

An offset alone is wrong by an hour for `? + INTERVAL '1 month'` across a change of daylight saving time. The zone of the startup message is used if it has that offset on that day.

## Comparison

`PostgresClientDateTest` sends 500 generated statements in each of six zones, four of them around a change of the offset. On the first run five zones had no difference.
The 24 in Santiago were for a day without midnight, which PostgreSQL reads as 23:00 of the day before. The node keeps the date, and the test binds no such day.

## Cost

Not timed. A date column beside an instant that depends on the row, as in `d >= coalesce(?, t)`, is converted row by row. Beside a constant, the constant is converted, so a scan still selects by it.
