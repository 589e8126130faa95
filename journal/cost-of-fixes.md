# What the fixes since 0.4.0 cost together

c9f7edbc and d615a3a4 ran alternately on one otherwise idle machine of 32 cores. Each design's entry has its own timings, which come from a busy machine.

## The large sale

`flash-sale-large.json` at multiplier 8 and seed 61010, in one pair. Both took 962,000 rows/s, with 161,436 checked answers and none wrong.

| | c9f7edbc | d615a3a4 |
|---|---|---|
| CPU-seconds that the host took | 94 | **1,331** |
| Result | Passed | **Missed 12 limits** |
| Worst p99 of write, lookup and range scan, ms | 106, 15, 24 | 7,098, 226, 278 |
| CPU-seconds per million rows: nodes, executors, blob servers | 6.30, 2.16, 1.04 | 7.41, 2.18, 1.17 |
| Peak backlog, rows | 661,000 | 906,000 |

Two more pairs compared c9f7edbc with 84c9f396:

| Seed | c9f7edbc: result; write p99, ms; nodes' CPU-seconds per million rows; CPU-seconds that the host took | 84c9f396 |
|---|---|---|
| 61011 | Passed; 100; 6.46; 392 | Passed; 99; 6.31; 3 |
| 61012 | **Failed**; 1,671; 6.80; 58 | Passed; 97; 6.58; 7 |

The pairs neither show nor exclude a regression. c9f7edbc has also missed the limits when the host took 386 s, at multiplier 9.

## Small requests

Two nodes and one sequential Python client, 4 s for each kind, on new processes. Medians of two pairs, in ms.

| Request | c9f7edbc | d615a3a4 |
|---|---|---|
| Lookup, Flight SQL | 1.50, 1.98 | 2.13, 2.72 |
| Lookup, PostgreSQL protocol | 0.59, 0.66 | 0.73, 0.77 |
| One-row `INSERT`, Flight SQL | 5.9, 7.2 | 7.1, 8.1 |
| One-row `INSERT`, PostgreSQL protocol | 6.4, 5.8 | 6.2, 5.3 |
| One-row `UPDATE`, Flight SQL | 37.1, 37.0 | 37.0, 28.3 |
| One-row `UPDATE`, PostgreSQL protocol | 37.0, 37.1 | 37.1, 36.8 |

Lookups were slower in both pairs, by about 40% over Flight SQL and 20% over the PostgreSQL protocol. `GetFlightInfo` and `Describe` now [ask the leader](confirmed-catalog.md); a later measurement there gives that call's share.

The 37 ms of an `UPDATE` are the documented budget of 27 slots a second (`--wal-puts-per-second`), and not a cost of the statement. An idle stream saves up 540 slots.
The `INSERT` runs came first and used those: 4 s at 6 ms are 670 slots. With the order reversed, on two CPUs of a busy machine, an `UPDATE` took 16 to 17 ms
once it was compiled and an `INSERT` 13 to 14 ms, until the budget was used up. The next `UPDATE` runs took 36.8 ms.
