# Runs of the promise check before the last fixes of 0.3.0

`python tools/promise-check/local_run.py DIRECTORY`, with all processes on one 32-core machine that other work loaded.

| Commit | Run | Load average | Result |
|---|---|---|---|
| `e24d09b4` | 16 nodes, 7 faults | 130 to 250 | No wrong result. **27 gaps above their limits, of up to 160 s, and 24 timeouts of `/health`** |
| `ca525573` | 16 nodes, all 14 faults | 60 to 87 | Passed |
| `998d94f4` | 4 nodes at the backlog bound, all 14 faults | 70 to 166 | No wrong row. **Two [needless `PARTLY_APPLIED` errors](bugs/unused-column-stops-statement.md), and 6 gaps above their limits, of up to 25 s** |

Two more runs at the backlog bound, at load averages of 146 to 258, also failed the gap limits and had no wrong row. The gap limits have not been checked on an idle machine.
