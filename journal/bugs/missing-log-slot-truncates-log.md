# One missing log slot discarded all later writes

**Found by** an independent model tester of the cross-cutting area.

**Symptom.** With one slot deleted, every tenant had 20 of 60 rows without any error, and the sweep deleted the intact slots. Without the
stream's record they had none. With one flipped bit, every query timed out.

**Cause.** Recovery took the first absent key for the end of the log, and an absent record for a new stream. A damaged slot was read again
forever without telling the owners, and a damaged record ended the process.

**Fix.** Each slot and the record store how far the log is committed, so a gap below that is a lost object. The leader reports it to the
owners, which release their shards and answer `CORRUPT_DATA` with its name until it is restored. A missing manifest, lease, stream
or slot of format version 1 is reported in the same way. A fence is now recognized by its content, because its bytes differ
between format versions. The loss of the very last slots after a crash within about 0.6 s of their commit cannot be detected,
because nothing later was stored. In a log of an earlier version, that applies to its last 16 slots.

**Cost.** One PUT of the record whenever a stream has been idle for 0.5 s, so up to twice the PUTs for a writer that is slower than that.

**Test.** `LogDamageTest`, and the simulation's `DAMAGE_LOG` fault with its rule removals.
