# A node that restarted with a new address was unreachable for over 30 s

**Found by:** a lead from reading the code, reproduced with two nodes and a hosts file.

**How it showed:** A node was killed, and restarted under the same host name with another IP address, as a Pod of the Helm chart is. Its peer first reached it 38.7 s after it had joined.

**Cause:** The JVM and gRPC each cache a lookup for 30 s, and the JVM a failed one for 10 s.

**Fix:** Every command sets all three to 1 s. The same run then took 1.3 s, including the `node list` that measures it.

**Cost:** Up to one lookup a second for each name to which a process connects. The Java client and the JDBC driver leave their host's settings alone.

**Test:** `DnsCacheTest`, which covers the JVM's cache of successful lookups.
