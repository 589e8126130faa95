# `load` cancelled a large load after 10 minutes, whatever the query timeout was

**Found by:** an independent model tester (`v4_clients/load_gives_up_before_query_timeout`).

**How it showed:** With `--query-timeout-seconds=3600` and a pool that needed 11 minutes, `load` failed after 612 s.

**Cause:** A node sends nothing between the upload and the commit, and the command line kept the Java client's response timeout.

**Fix:** A tenant's commands, `sql` included, have no response timeout. Probes detect a failed node, and the node enforces its own limit.

**Test:** `ConnectionOptionsTest`.
