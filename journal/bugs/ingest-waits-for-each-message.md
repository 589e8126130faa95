# An ingest waited 4 s for each large message while the heap stayed full

**Found by:** a model's reading of the code. It was not reproduced on a running node.

**Cause:** Each message above 2.7 MiB waits up to 4 s for the heap's usage to fall below 80%. If it stays above, as with a
`-XX:SoftMaxHeapSize` above that, a stream waited that long for every message.

**Fix:** A call stops waiting after its first timeout. Other calls still wait.

**Test:** `MemoryManagerTest.delaysRequestByOneTimeoutWhileHeapStaysFull`, which counts polls.
