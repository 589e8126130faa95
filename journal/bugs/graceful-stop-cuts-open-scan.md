# A graceful stop closed the connection before a client had read its scan

Found by a model developer, in one failure of `GracefulStopTest.letsOpenScanFinishAndFailsAnotherRetriablyAfterGracePeriod`. Fixed; that test is unchanged.

**Symptom.** A call failed with "Connection closed after GOAWAY" within the grace period.

**Cause.** gRPC counts a call as ended once the kernel has its last frame, and a stopping server then closes the socket. Up to one flow control window of the response may still be in the two kernels' buffers. The client's next WINDOW_UPDATE reaches a closed socket, which answers with a TCP reset, and the unread bytes are discarded. Any client that reads more slowly than the node writes can lose the end of its result.

**Reproduction.** `LingeringCloseTest` stops a gRPC client's network thread at the first message of a 60 kB response, and lets it continue after the server has ended the call. Without the fix it fails with the same message.

**Fix.** `LingeringClose`: once the listener is closed, a connection only shuts down its output, and discards its input until the client closes it. The grace period still bounds the stop. 

**Frozen clients.** At first, any client that did not read its socket held the stop for the whole period. A timeout alone cannot tell it from the slow reader above. So the server sends a PING when a connection has no open call and over 16 KiB of unconfirmed output. A stopping server closes a connection that is silent for a second, has no open call, and has at most that much unconfirmed.
