# A blob follower's hung disk delayed statements by up to 8 s

**Found by:** an independent model tester of the blob service.

**How it showed:** With fsync blocked on one follower of three, statements with a request id took up to 8.3 s, and eight clients got no response for 2.8 and 3.7 s.

**Cause:** The server still answered heartbeats, so the others kept streaming bodies to it, and it kept accepting PUTs. Each such PUT waited for the client's timeout of 4 s, because the writes of statement records are not hedged.

**Fix:** If a small body's majority has lacked one server for an election timeout, `ReplicatedWrite` asks a further peer to fetch it, and the first majority completes the PUT. This covers the receiving server's own disk too. A peer with such a write is chosen last until the write ends. A server whose Raft log has not synced for ten election timeouts refuses PUTs, if a majority responds without it.

**Rejected design:** Failing the lagging write instead of racing it. With two slow disks, every attempt could fail.

**Cost:** A third copy of a body whose sync lags. Every 10 s, each server tries the hung peer again, which delays a few PUTs by one election timeout. Large bodies are not hedged.

**Test:** `HungBodyDiskTest`. Without the hedge, its case of the receiving server fails; that of the peer only takes longer. The tester's script passed twice, with statements of at most 2.0 and 1.1 s, on a machine with a load of 90 to 200.
