# Many statements of one row

## Problem

A statement reads at one position and conflicts with any later write of its keys. Increments of one row then commit one for each log
write, whatever the number of clients: about 20 a second at a write latency of 50 ms. That figure is calculated.

## Options

Only the chosen one was built.

| Option | Assessment |
|---|---|
| Evaluate at the key's owner, on its uncommitted rows | Needs a second evaluator, and a second path for request ids, deadlines and tokens |
| The receiving node combines its waiting statements in one record | One record has one token and one deadline. A client that is slow to answer its PING delays all the others, and its cancellation leaves them with an unknown outcome |
| **Each statement sends its own record, computed from the uncommitted row of the one before** | Ids, deadlines and tokens work as for any record. The leader only orders a chain, and ends it at the first record that it does not log |

Three details came from histories on paper:

- A record after the first does not wait for another statement's priority. With three nodes some statement always has one, so every chain would have one record.
- That bypass needs a bound. A chain takes no statement once its first is answered, and after a conflict only those that were already waiting.
- The end of a chain is state of its own. Recording it as a write of the key needs none, but would also refuse a first record that waits long for headroom, every time.

## Measurements

32 clients, a store latency of 30 to 90 ms, all processes on four cores of a busy machine, one run of 12 s each. The final sums were right.

| Nodes, and nodes that receive statements | Rows | Updates a second | Median | p99 |
|---|---|---|---|---|
| 1, 1 | 32 | 204 | 142 ms | |
| 1, 1 | 1 | 320 | 95 ms | |
| 3, 3 | 32 | 224 | 140 ms | 244 ms |
| 3, 1 | 1 | 318 | 98 ms | 187 ms |
| 3, 3 | 1 | 133 | 234 ms | 382 ms |

The first row includes the warm-up of the JVM. With three receiving nodes their chains take turns.
