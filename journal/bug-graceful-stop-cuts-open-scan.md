# A graceful stop can close the connection before a client has read its scan

Found by a model developer, in one failure of `GracefulStopTest.letsOpenScanFinishAndFailsAnotherRetriablyAfterGracePeriod`. It is open, and that test is unchanged.

**Symptom.** A call failed with "Connection closed after GOAWAY" within the grace period.

**Cause.** Not confirmed. The node may close its socket after its last write, while the client still has unread data. No fix was tried.
