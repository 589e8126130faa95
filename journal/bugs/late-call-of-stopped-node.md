# A late call of a gracefully stopped node is answered (open)

**Found by:** the simulation, in seed 916260, 1 of 13,500. No wrong answer was seen.

**How it showed:** 150 ms after a node had released its lease, the leader answered a call from it, against `NO_APPEND_OF_REVOKED_NODE`.

**Probable cause, not verified:** The release waits for the node's open calls, but the simulated network had duplicated one. The copy's stamp was still valid. Commit records are never duplicated in that way.
