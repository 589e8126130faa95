# A rejected certificate was reported without the cause

**Found by:** an independent model tester of the clients and connectors.

**How it showed:** A wrong host name or CA gave "General OpenSslEngine problem".

**Cause:** The message was that of the outermost `SSLException`.

**Fix:** The message is that of its root cause.

**Cost:** None.

**Test:** `GrpcErrorsTest.reportsWhyCertificateWasRejected`, and `TlsClusterTest` for an untrusted certificate.
