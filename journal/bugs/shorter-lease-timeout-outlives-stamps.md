# A call could be admitted after its sender's revocation when the lease's timeout had just fallen

**Found by** reading `Lease`, while designing the [short lease](../short-lease.md). It was not reproduced on processes.

**Symptom.** A node on a slow store extends its timeout to up to 9 s, and stamps its calls with that expiry. If the store recovers and the node is then paused,
observers revoke the lease 2.6 s after the next renewal. A receiver that has not seen the revocation still admits the stamped calls without reading the lease.

**Cause.** A shorter timeout applied to the holder's own checks as soon as it was sent, but nothing could take back a stamp.

**Fix.** The lease remembers the latest expiry that it has handed out, and each renewal's timeout reaches at least that far.

**Test.** `LeaseTest.shorterTimeoutDoesNotExpireBeforePromisedTime`.
