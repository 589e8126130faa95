# A log leader with slow uploads stopped all writes

**Found by** an independent model tester of client histories (`v4_history/slow_leader_upload_stops_all_writes`).

**Symptom.** With the leader's connections to the store limited to 16 KiB/s, no write of any tenant was answered for 58 s, until the fault ended.

**Cause.** A leader's health was a GET of its record. A stalled slot ended the term only if the store had refused a write.

**Fix.** A leader whose oldest write is overdue [hands the stream to a node that has just stored a probe](../upload-health.md). That also ends a
resignation that waits for the slot.

**Test.** `SlowUploadTest`, and the simulation's `SLOW_UPLOADS` fault.
