# Writes to a restored backup reached the original cluster

**Found by** an independent model tester of the operations area.

**Symptom.** A backup was restored into a second bucket. 500 rows deleted there disappeared from the original.

**Cause.** The copy's stream record, leases and catalog name the original's addresses, and both have the same secrets.

**Fix.** Checking the recipient's id, as the report suggested, is not enough: a copy of a running cluster names ids that are still alive.
So the recipient also requires that the sender has a lease in its own group and bucket, which a node of the copy never has.
A standby scheduler had the same flaw. It now relays only to a holder that it has seen write the lease.

**Cost.** One GET for a call from a node that the recipient does not know yet. A new standby starts to relay up to one renewal later: 0.4 s,
or 4 s in an idle pool.

**Test.** `PeerIdentityTest.leavesRunningOriginalUnchangedByWritesToCopyOfItsBucket` and
`LeaseTest.reportsAddressOnlyOfHolderThatWritesToThisBucket`.
