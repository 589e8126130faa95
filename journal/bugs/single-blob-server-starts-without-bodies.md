# A single blob server served without its bodies

**Found by:** an independent model tester.

**How it showed:** A single server started healthy with an empty `bodies/`, as with an unmounted volume, and acknowledged writes. Once the original directory was back, their bodies were hidden, and no node became ready.

**Cause:** The start checked for bodies without an index, but not for an index without bodies.

**Fix:** A single server that found no body exits before it serves a request, if its index lists any bytes.

**Cost:** A single server that has lost all bodies needs an empty directory before a backup can be restored.

**Several servers** had the same fault if all lacked `bodies/`. One that starts now answers 503 while its index lists bytes and every server reports `has_no_bodies`. It does not exit, because a report can be a heartbeat old. One body on any server passes the check.

A [volume marker](two-blob-servers-start-without-bodies.md) has since replaced both checks and their tests.
