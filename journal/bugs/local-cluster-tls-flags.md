# A local cluster ignored, misapplied or could not drop its TLS flags

**Found by:** an independent model tester of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| `cluster start --tls-ca FILE` exited 0, and started in plaintext or kept the old CA. A renewed certificate discarded a remembered CA | The flag was read only with a certificate | It replaces the stored CA, and is an error without a certificate. A CA that was given is kept |
| A new certificate on a running cluster cut every command off from it | The settings were stored at once, and used for processes that had the old ones | The change is refused until `cluster stop` |
| After the old certificate was deleted, `cluster stop`, `status` and `start` failed | Loading `cluster.json` checked the files | They are checked when a cluster is configured, and where they are used |

**Left:** A key that does not match its certificate shows only as a process that is not ready after 180 s.

**Test:** `CommandLineTest.keepsStoredTlsFlagsThatAreNotGiven` and `failsWithOneLineCause`;
`LocalClusterTest.changesTlsOnlyWhileStoppedAlsoWithoutTheOldFiles`.
