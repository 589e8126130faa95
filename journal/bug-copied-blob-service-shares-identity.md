# A copy of a blob service has the original's identity

**Found by:** a model developer, by reading, as a limit of the [service identity](bug-blob-services-share-identity.md).

**How it shows:** In a test, all directories are copied, and the copy runs as a separate service until it has a higher term. One of its disks then replaces one of the original's. That log is elected, and the original's objects from after the copy are lost.

**Cause:** The ids are in the directories, so they are copied too. Raft then compares terms that two services have counted independently.

**Open.** No fix was built. There are three cases:

| Case | Can it be detected? |
|---|---|
| All servers start on the copy | No. Every byte that they can read is as after an ordinary stop at the time of the copy. Inode numbers or host names would also refuse a service that has moved, and miss a volume snapshot |
| A foreign directory from before 0.3.0, in a service from before 0.3.0 | Not in general. Like the service's own old disks it has no id, and purged logs leave no entries to compare |
| One disk of a copy that has run | In principle, but not from terms and indexes: the servers report the same as one current disk and two old ones |

The last case needs a random id for each term, kept beyond log purges and compared before any vote. That changes the snapshot format and the election protocol, and an earlier release would drop the ids from its snapshots during a rolling upgrade.

**Test:** `ServiceIdentityTest.refusesDiskOfServiceThatWasStartedFromCopy`, an expected failure.
