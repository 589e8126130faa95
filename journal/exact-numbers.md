# Exact numbers in every spelling

**Problem:** Independent model testers found nine ways in which a spelling, a rewrite or a parameter changed a value. Two lost data through psycopg2, which writes `0E-18` and `1E+18`.

## A literal with an exponent

| Option | Result |
|---|---|
| A `DOUBLE`, with more special cases | This was the [earlier fix](bugs/exponent-literal-loses-digits.md). Rows, `VALUES`, `UNION` and most functions escaped its list |
| Untyped, like a floating-point parameter | Exact beside an exact number, but `(SELECT 1E+18)` and `abs(1E+18)` are a `DOUBLE` again |
| A `DECIMAL`, as in PostgreSQL | Chosen. The parser no longer looks at the exponent |

PostgreSQL's `numeric` has no limit of 38 digits, and psycopg2 also writes floats as literals. The plain rule would refuse `VALUES (1e-50), (0.5)` for a `DOUBLE` column, which worked. Making such numbers a `DOUBLE` without more would round `balance + v.x`.
`WideNumbers` makes them one only if that keeps their digits, and then refuses each mix of `DOUBLE` and exact numbers in the statement that [could round an exact one](bugs/float-values-with-nan-are-refused.md). That is coarser than tracking the values, but no subquery or function escapes it.

Zeros at the end of a constant no longer cost integer digits, so `greatest(amount, 0E-30)` does not overflow. The first version dropped them whenever a type reached 38 digits, which changed the scale of `sum(x) * 1.10`. They now go only where fewer than 20 integer digits would remain.

The first version overlooked that a product of decimals is rounded, so [small products became 0](bugs/small-product-becomes-zero.md).

## Parameters

The planner gets the declared types of PostgreSQL clients. Flight SQL keeps its rule that a parameter acts as a literal, because each result carries its own schema.

A declared `double precision` beside an exact number could have been a `DOUBLE`, as in PostgreSQL. That would round `balance + ?` in existing programs, so it stays the shortest decimal, and the result is announced as `numeric`, which can also carry NaN.

## The comparison with PostgreSQL

`PostgresComparisonTest` compares about 16,000 answers with those of PostgreSQL 18.6, in 26 to 39 s. On 0.4.0, 20 of its 21 tests fail. After the fixes, seeds 1 to 6 showed no further wrong value of the node, and three wrong guesses in the test:

- `floor(a / b)` gets the rounded quotient, as it does in PostgreSQL, and not the exact one. The test checks the quotient, and then the function of it.
- A product of constants above 38 digits is refused with another message than an overflow.
- PostgreSQL can itself announce a scale that makes pgjdbc round: for `coalesce(?, n)` after a NULL. The reference connection now uses no named statements.

A result above the limit of 38 digits may be refused. For seed 1 that was 0.1% to 0.5% of exact expressions, 2.6% of quotients and 8% of casts of long text; the test bounds each share.

## Cost

One node in the test's process, 490,000 rows, and pgjdbc, on a machine with other load. Each figure is the median of one run, and the versions alternated.

| Statement | 0.4.0 | Now |
|---|---|---|
| `sum(p / 4)` of a plain `NUMERIC` | 20.3, 19.4, 21.6 ms | 25.8, 27.9, 25.2 ms |
| `sum(n / 100)` of a `DECIMAL(12, 2)` | 10.4, 10.8, 12.1 ms | 9.6, 8.8, 8.7 ms |
| `sum(floor(n / (k + 1)))` | 20.4, 23.3, 22.1 ms | 22.7, 21.5, 23.3 ms |
| `p = w` of a plain `NUMERIC` and a `DECIMAL(38, 0)`, outside a join | 43.8, 32.5, 29.0 ms | 97.8, 114.7, 104.8 ms |
| Lookup of a `BIGINT` key with `setLong` | 216, 223, 213 µs | 242, 219, 242 µs |
| Lookup of an `INT` key with `setLong` | 208, 191, 173 µs | 212, 188, 198 µs |
| `INSERT` of one row | 4.32, 4.30, 4.26 ms | 4.42, 4.25, 4.32 ms |
