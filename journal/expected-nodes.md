# Which nodes the scheduler expects

**Problem.** The dashboard's warning about a killed node disappeared at a failover. A term learns everything from its connected peers, and a dead node is not one.

The options were compared on paper, by the incidents that each would miss. Only the last was built.

| Option | Misses |
|---|---|
| Surviving nodes report the members that their group has lost | A group with no survivor, which is the worst case. The catalog would also need a record of former members |
| The active scheduler sends its list to the standbys | A restart of all schedulers, and so every failover of a single one |
| Store the lost nodes | A node that fails together with the scheduler, as on one machine, or while none is active |
| **Store all expected nodes**, in `scheduler/nodes` | A node that joins and fails within the second before a failover |

A new term inherits the list. A node that was lost is reported at once, and one that was connected after 10 s without a status, so that a failover causes no warning by itself.

A scheduler that resumes after a pause sees every stream end before it learns that it was replaced, and would store all nodes as lost. So writes are conditional, each term writes once at its start, and a writer that lost a conflict waits 5 s, by when a replaced term has ended.

The object is the only state of a term that does not come from its peers or an operator, and it feeds only a warning: a damaged one is replaced, and no scheduling waits for it.
An entry is about 70 bytes (calculated), so 3,000 nodes make a PUT of 200 KiB, at most once a second and only after a change.

A node that drains while no scheduler is active is reported for 24 hours, like one that failed.
