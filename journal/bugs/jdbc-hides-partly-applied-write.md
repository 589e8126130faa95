# JDBC reported a write that might be applied as merely refused

**Found by:** a comparison of the documents' promises, and an independent model tester of the clients area.

**How it showed:** A write stopped by backpressure had SQLSTATE `53000` although some shards might hold it, and a broken connection once gave `HY000`. A message above 64 MiB looked like backpressure, also to the Python example.

**Cause:** The SQLSTATE depended only on the outermost gRPC status.

**Fix:** Once a write is sent, every error except a definite refusal is `08007`. A transport error is `08007` for any call. The oversized message is `42000`, and the example does not repeat it.

**Cost:** A pool may discard its connection after backpressure on a write.

**Test:** `SilentNodeTest.tellsWhetherFailedWriteMayBeApplied`. It fails without the fix.
