# Confirming the catalog replica

## Problem

A node plans with its replica of the tenant's catalog, and an edit waits only a second for a silent node. Each path had to remember to
confirm the replica: a commit by its precondition, a query at its owners, and anything else by a call to the leader. Testers found nine
cases that forgot, and four in which a token or tenant outlived its replacement.

A test then sent 46 kinds of request to a node with an outdated replica, after four kinds of edit and after a rotation. On 0.4.0, 76 of its
233 cases failed.

## Options

Only the last was built.

| Option | Result |
|---|---|
| An edit waits until each silent node's lease has ended | Each DDL statement takes seconds while any node is paused or cut off |
| Every request reads the leader's catalog first | One rule, but each lookup and write gets a second round trip, and the leader a second call |
| Add the missing calls | The next path forgets it again |
| **Only one class may use the replica** | Lookups and writes keep their one round trip |

`Warehouse` has no lookup by name any more. `readCatalog` asks the leader and checks the token. The replica is for `RequestCatalog`,
which records the lookups of a plan, and reads the leader's catalog before any result or final error that no owner or leader has
checked. `EntryPointTest` fails for a new RPC, action or command until that is listed.

## Cost

Medians in microseconds of three alternating runs, with one client and three nodes in one process, on a busy machine. The client's node has
no shard. The new build also has the other fixes of its release. Each run was stopped after 40 s, and a dash marks what it had not reached.

| Request | 0.4.0 | New |
|---|---|---|
| A lookup in one `DoGet` | 609, 489, 532 | 511, 564, 449 |
| An ingest of one row, which waits for the 4 ms between slots | -, 4241, 4201 | -, 4172, 4235 |
| A lookup with `GetFlightInfo`, whose client uses the announced schema | -, 918, 836 | 1101, 1230, 1262 |
| `GetSchema` | -, 449, 373 | 641, 602, 677 |

A one-row `INSERT` and a repeat were not measured.

### The second round trip of a Flight SQL lookup

`GetFlightInfo` announces a schema, so it needs the leader, as `DoGet` does. One pair of nodes switched between four variants every 100 ms, beside one
sequential pyarrow client. All processes shared two CPUs of a busy machine, with the C1 compiler only. Medians of `GetFlightInfo` in three rounds, in ms; `DoGet` took 3.6 to 5.9 ms.

| Variant | First node | Second node |
|---|---|---|
| No confirmation, as in 0.4.0 | 2.29, 1.64, 1.75 | 2.10, 1.66, 1.81 |
| A catalog read after binding | 2.69, 2.09, 2.07 | 3.46, 2.89, 3.13 |
| A commit position after binding, which skips the node's event loop | 2.65, 1.97, 2.04 | 3.47, 2.86, 3.06 |
| **A commit position during binding** | 2.58, 1.79, 1.88 | 3.19, 2.62, 2.96 |

That recovers 28% to 68% of the difference on the first node, and 13% to 22% on the second. The event loops were the wrong guess: the cost is the call itself.
It remains, and the clients that set `mergepool-schema-source: stream` or send only `DoGet` avoid it for parameterized lookups. Not built:

| Option | Obstacle |
|---|---|
| Announce the replica's schema, and let `DoGet` check it | The client gets an outdated schema, and then `NOT_FOUND`, after an `ALTER` that was acknowledged |
| Run the lookup in `GetFlightInfo`, or put its position in the ticket | `DoGet` would miss a write that is acknowledged between the two calls, and a ticket would hold state |
| The leader promises with each read that the catalog stays unchanged for some milliseconds | Removes the call on a busy node. But each edit waits for those promises, and the replica is then trusted by a clock, not confirmed after the request began |

## Wrong guesses

- The leader seemed the place to check a repeat's table. But it answers a repeat without its lease, so after a pause its own catalog can be
  outdated. The sender's read is confirmed, and costs nothing for a new request.
- Closing the calls of a revoked token from outside would give a final error to a write that is about to commit. Queries are failed at once,
  but statements, streams and connections end at their next safe point.
- Comparing the catalog version after a join of a system relation would starve a long query under frequent DDL. The owners compare it when
  they take their snapshots.
- The first run of the test on the new code found two more paths: an `INSERT` without a column list, and an ingest without rows.

## Limits

- A request that uses no table, such as `SELECT 1`, accepts a rotated token until the node's next poll, within a second.
- Inside a transaction, an `INSERT` of constants is checked only at `COMMIT`, which then gives 40001 or 28P01.
- A final error of a rotated token, or of an ingest whose table was renamed, still says nothing about earlier attempts. The first caller may
  learn nothing, and the second has no table in which to look for its id. The Java client reports both as `UNAVAILABLE`.
