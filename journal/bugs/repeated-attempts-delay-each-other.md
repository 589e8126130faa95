# Attempts of one conflicting statement delay each other (open)

Found by the simulation, in one of 23,650 seed runs.

**Symptom.** Seed 34615 fails `PROGRESS`: after the faults have stopped, a statement gets no answer for two minutes. No answer is wrong, and no write is lost.

**Cause.** Not verified. Several queued attempts of one request each hold a priority at the leader, and the others wait for it. They are probably
attempts that the simulated client has abandoned after its timeout of 2 s.

**Workaround.** Not tested. If that is the cause, a client timeout that covers the wait for conflicting statements avoids it.

**Test.** None. `simulation/run --first-seed 34615 --seed-count 1` shows it at `93ae1c313` and `898a142cd`. Another commit may draw other events from that seed.

**Since then.** Two causes of this symptom are fixed: [the memory of queued statements](queued-statements-hold-leader-memory.md) and [the priority of abandoned ones](abandoned-statement-keeps-priority.md). Whether this seed had one of them is not known.
