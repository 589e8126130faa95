# The first call of a new node lost its message

**Found by:** a run of distributed queries beside node restarts, before the change that caused it was released.

**How it showed:** Queries sent to a node just after its restart hung until their timeout. 0.2.0 did not show it in six restarts.

**Cause:** `PeerIdentity` defers a call while it reads its sender's lease. The handler's request for a message then delivered that
message at once, to a listener that had no delegate yet and dropped it. A stream never requested another, and a unary call ended
with `INTERNAL`.

**Fix:** The deferred listener holds all events until the handler has started.

**Cost:** None.

**Test:** `DeferredPeerCallTest` forces the order, and fails without the fix.
