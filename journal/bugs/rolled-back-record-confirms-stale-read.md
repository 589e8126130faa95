# A replaced leader confirmed a stale read after its record was rolled back

**Found by** the simulation, as `ONE_CATALOG_ORDER`.

**Symptom.** A leader was paused and replaced, and the `leader` object was then rolled back to its term. When it resumed, it answered a read with its old catalog.

**Cause.** A renewal of the lease read only `leader`. Its copy had the later term.

**Fix.** A renewal that is sent while the lease is not valid reads the copy too. That costs an idle leader without witnesses one more GET a second.

**Test.** `LeaseWitnessTest.recordThatIsRolledBackToPausedLeaderConfirmsNoRead`.
