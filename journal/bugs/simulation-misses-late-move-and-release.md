# Two simulation seeds failed through gaps in the harness

**Found by** the simulation. The product was not at fault.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 71719 at `810c906e` | `NoSuchElementException` in the check of a merged shard | The simulated placement moved the shard between its merge and the check, so it had no owner | The check waits for one owner, within the timeout of `PROGRESS` |
| 2035 at `d8172095` | No progress | A statement with a priority of 188 s failed in its next query. A node then releases the priority, but `SimulatedStatement` did not | It sends the same release |

**Test.** Each seed passes at its commit with only that change.
