# A token rotation does not end a query that has no row yet

**Found by:** an independent model tester (`v4_postgres/rotation_leaves_query_running`).

**How it showed:** An aggregation of the old token was still running 30 s after the rotation, on both protocols. By reading, its idle connections stayed open.

**Cause:** The token was checked only at each message and after each batch of a result.

**Fix:** When a node's replica loses a token, the node fails that token's queries, ends its streams that wait for their clients, and closes its PostgreSQL connections. A connection first completes its current message, because a commit in flight may still succeed, and a final error would deny it.

**Cost:** One pass over the node's queries, streams and connections for each revocation.

**Test:** `RevocationTest`.
