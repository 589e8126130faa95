# A trusted start of blob servers could elect a shortened log over a newer one

Found by an independent model tester.

**Symptom.** One server had lost its last 5 Raft entries, and two their whole open segment. Those two started first with
`--trust-data-directory`, and the service kept 10 objects although the first server's log had 105.

**Cause.** Only a server without any entry [waited for the newest log](interrupted-blob-recovery-truncates-log.md).

**Fix.** So does a server whose log ends before its `commit-index`.

**Cost.** Such a server votes only once all servers run.

**Test.** `MissingLogTest.electsNoShortenedLogAtTrustedStart`.
