# A node exited if a store outage began while it rejoined

**Found by:** an independent model tester of the history area.

**How it showed:** A paused node lost its lease, and the store became unreachable during the rejoin. After 121 s the process
exited with code 1.

**Cause:** A rejoin ran the same start as a new process, and any exception of it ended the process. The catalog steps of a first
start gave up after 30 s, not the documented two minutes. A failed start also left its store requests registered as failing, which
would have failed `/health` of a later incarnation.

**Fix:** `IncarnationLoop` repeats a start that fails with `UNAVAILABLE`: without limit once the process has joined, and otherwise
for two minutes. Closing a node terminates its shard host. SIGTERM waits at most 5 s for a start in progress.

**Cost:** None known.

**Test:** `IncarnationLoopTest`, with fake incarnations. It fails when the retry is removed. The reproduction passes.
