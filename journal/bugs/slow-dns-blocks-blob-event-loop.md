# A slow name lookup blocked a blob server's event loop

**Found by:** an independent model tester, by reading the code. It was not reproduced on separate processes.

**How it showed:** In a test with a blocked lookup, the event loop of the new connection ran no other task.

**Cause:** Netty's default resolver calls the JDK on the event loop. A server reconnects to a stopped peer at each heartbeat, on the event loops that also carry the heartbeats and Raft messages of the running peers.

**Fix:** `BackgroundResolverGroup` runs the same JDK lookup on its own threads.

**Cost:** One thread switch for each connection to a host name.

**Test:** `NetworkTest`, which times out when the lookup runs on the event loop.
