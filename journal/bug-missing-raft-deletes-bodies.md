# A single blob server without its Raft state deleted every body

**Found by:** an independent model tester.

**How it showed:** A single server started with an empty `raft/`, as with an unmounted volume, and served an empty bucket. About 340 s later it had deleted all body files.

**Cause:** Ratis formatted the directory, and every body was an orphan of the new index.

**Fix:** A single server that has body files but no Raft state refuses to start. It has no other cost.

**Left:** By the code, several servers that all start without `raft/` do the same. That was not run.

**Test:** `S3ProtocolTest.refusesBodiesOfSingleServerWithoutRaftState`, which fails without the fix.
