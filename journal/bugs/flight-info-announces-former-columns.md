# After an acknowledged `ALTER TABLE`, a node announces the former columns

**Found by:** an independent model tester (`v4_reads/flight_info_announces_former_columns`).

**How it showed:** After a pause, `GetSchema` lacked an added column. `GetFlightInfo` lacked it too, so its `DoGet` failed with the final `NOT_FOUND`.

**Cause:** A description declared its tables as checked by the execution, but is never executed.

**Fix:** Every description that uses a table is confirmed with the leader: `GetSchema`, `GetFlightInfo`, `CreatePreparedStatement` and PostgreSQL's `Describe`. A cached lookup does that without leaving its network thread, and omits it for a client that declares that it ignores the announced schema.

**Cost:** One call to the leader for each description; [confirmed-catalog.md](../confirmed-catalog.md) has the times.

**Test:** `EntryPointTest`, those four operations.
