# One connection without credentials ended a blob server

**Found by:** an independent model tester of the blob service area.

**How it showed:** Pipelined requests whose 403 responses were never read ended the server with `OutOfMemoryError` after 29 MiB.

**Cause:** The check against pipelining passed once a response was queued, and nothing bounded that queue.

**Fix:** A request that is not authenticated closes its connection. So does any request that arrives while the connection is not writable. `SignedHeaders` may name a header only once, since repeats built a string of quadratic size before the signature was checked.

**Cost:** A client with a wrong clock or key reconnects for each request.

**Test:** `S3ProtocolTest.closesConnectionAfterUnauthenticatedRequest`.
