# A client that did not read its socket held unreserved memory

**Found by:** the authors, while they bounded the calls without a token.

**How it showed:** In a unit test, a listener read all 256 MiB of refused calls from a client that read no response. It was not
run against a node.

**Cause:** gRPC keeps a call's objects and received frames until its status has been written. A refused call has no reservation,
and the bound on calls without a token does not count one with a valid token.

**Fix:** A listener counts the headers and data that arrive on a connection while earlier output waits for the socket. Above
32 MiB for all connections, such a connection is not read until that output has been written.

**Rejected:** Pausing every connection that is not writable. One that receives a large result over a slow link is hardly ever
writable, and its probes would time out.

**Cost:** While one client holds the bound, other connections with pending output also pause until that output is written.

**Test:** `UnreadResponseLimiterTest`, which failed without the fix, and passed 20 repeats on a loaded machine.
