# A call with many large arguments ended its node

**Found by:** an independent model tester, after [a similar bug](repeated-column-copies-large-value.md).

**How it showed:** Each of these ended a node with a heap of 1 GiB, where `s` is one value of 1 MB:

| Statement | Unreserved memory |
|---|---|
| `greatest(s, s, ...)` with 2,000 arguments | `CallKernel` decoded each argument into its own string |
| `count(DISTINCT (s, s, ...))` with 250 | The same, and the copies that join them into a row key |
| An `INSERT` of `greatest` over 2,000 constant expressions of 1 MB | Planning computed all arguments first |

**Fix:** The kernel reserves for the decoded text of its largest row beyond 4 MiB, and five times that for a row key. Planning holds at most 67,108,864 computed characters over all levels of an expression.

**Rejected:** Reserving from the first byte. Each call of a long condition would keep that until the query ends, although only one decodes at a time. Nesting `greatest` in pairs would cure only that function.

**Cost:** The estimate is two bytes a character, so a query with tens of megabytes of arguments in one row reaches its limit sooner than it must.

**Remains:** The text that planning computes is limited, but not reserved. Nor are the bytes of a query's text constants, of which a tester counted up to 400 MB by reading. Concurrent statements could so exhaust a heap; nobody has tried.

**Test:** `RepeatedArgumentMemoryTest`.
