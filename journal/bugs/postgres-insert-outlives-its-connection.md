# An abandoned INSERT on the PostgreSQL port revives a deleted row

**Found by:** an independent model tester: 32 of 120 rows, and none through Flight SQL.

**How it showed:** An `INSERT` reached a paused node. Its client disconnected, repeated it elsewhere and deleted the row. The node resumed and stored it.

**Cause:** Only Flight calls had a [deadline at the leader](../node-fencing.md). The request thread also committed before the network thread had read the pending end of the stream.

**Fix:** Both protocols implement `ClientProbe`. The PostgreSQL protocol has no PING, so its probe reads the socket until a poll finds nothing. A client whose FIN is lost or delayed is not detected, as in PostgreSQL.

**Test:** `DisconnectionProbeTest`.
