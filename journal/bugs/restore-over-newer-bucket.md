# A backup copied over a newer bucket lost new writes

**Found by** an independent model tester of the operations area.

**Symptom.** The restored cluster acknowledged 200 rows and had 40 of them after the next crash.

**Cause.** The restored record made leaders use term numbers again, and they adopted the leftover slots of those terms.

**Fix.** A slot of a later term than the record's last segment is `CORRUPT_DATA`: no node starts, and no leader serves. Skipping to an unused
term was rejected, because this state cannot be told from a record that alone is outdated, where that would drop acknowledged
rows. docs/operations.md now has a restore procedure. Its commands were run as written, with the AWS CLI against a blob
server; the first draft failed on the default checksum of that tool.

**Cost.** 16 GETs at a node's start, and a listing and a GET for each stream that exists.

**Test.** `LogDamageTest.refusesToStartOnBackupThatIsMixedWithLaterObjects`, and the simulation's rolled-back record.
`BackupRestoreTest` runs the manual's commands. It showed that they need version 2 of the CLI: version 1 lacks CRC32C by default.
