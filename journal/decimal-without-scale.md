# A DECIMAL column without a declared scale

**Problem:** An independent model tester stored 1.08345 in a plain `NUMERIC` column and read 1.08. The column was a `DECIMAL(18, 2)`, and an assignment rounds. PostgreSQL, where such tables come from, keeps every digit.

| Option | Result |
|---|---|
| Refuse the declaration | Safe, but breaks every schema copied from PostgreSQL, and programs of 0.3.0 |
| A scale for each value | Arrow's and Parquet's decimals have one scale for a column |
| Only a wider default | Moves the silent rounding to the 19th digit |
| A wider default that refuses to round | Chosen |

The default is `DECIMAL(38, 18)`: it holds every 64-bit integer, and is what `CAST(x AS DECIMAL)` already gave. A scale of 9 would refuse most computed doubles, such as 0.1 + 0.2.

The column has the flag `refuses_rounding`, and statements convert to it with `EXACT_CAST`. The flag is no part of `ColumnType`, whose equality selects kernels and encodings. Ingest and `load` round for no column, so they needed no change. Existing columns lack the flag and keep their type.

`CAST(x AS DECIMAL)` had the same fault from the 19th digit on, and turned 1.5e-20 into 0. Text is now exact or refused. That rule would make `avg(x)::numeric` fail for most averages below 0.01, so a `DOUBLE` follows the [rule of quotients](bugs/small-decimal-quotient.md).

**Cost:** A value takes 16 bytes in memory instead of 8, and prints with 18 digits after the point. The checked casts run row by row. Speed was not measured.

**Test:** `DecimalDigitsTest`, and `PlainNumericTest` for `ADD COLUMN`, ingest and `load` on a cluster.
