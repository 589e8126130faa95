# A single blob server served without its bodies

**Found by:** an independent model tester.

**How it showed:** A single server started healthy with an empty `bodies/`, as with an unmounted volume, and acknowledged writes. Once the original directory was back, their bodies were hidden, and no node became ready.

**Cause:** The start checked for bodies without an index, but not for an index without bodies.

**Fix:** A single server that found no body exits before it serves a request, if its index lists any bytes.

**Cost:** A single server that has lost all bodies needs an empty directory before a backup can be restored.

**Left:** Several servers have no such check, because each normally fetches its bodies from the others. By the code, they still accept writes if all lack `bodies/`.

**Test:** `MissingLogTest.stopsSingleServerWithLogButWithoutBodies`.
