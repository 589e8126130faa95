# After the upgrade, the repeat of a statement with a uint64 parameter was applied again

Found by an independent model tester, in unreleased code. 0.2.0 acknowledged a prepared UPDATE with a request id and an Arrow
uint64 parameter. After the upgrade, its repeat added 10 to the balance a second time.

**Cause.** 0.2.0 read a uint64 as a DECIMAL. It is now bound as an integer, and the fingerprint hashed the converted value, so
the repeat had another record key and another identity in the ledgers.

**Fix.** `Fingerprints.identifyStatement` takes the indexes of the uint64 parameters and hashes those values as DECIMAL. For
an update that runs as a query, the bound handle carries the indexes in `uint64_parameter_bitmap`.

**Cost.** One copy of each parameter row while it is hashed, and one bit of the handle for each parameter up to the last uint64.

**Test.** `FlightSqlProtocolTest.unsignedLongHasFingerprintOfDecimal`, for DoPut and for the query path. It failed without the fix.
