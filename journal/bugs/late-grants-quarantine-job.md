# Late grants quarantined healthy jobs

**Found by** an independent model tester (`v4_pool/late_grants_quarantine_job`).

**Symptom.** For 90 s a node's answers reached the executor 3.5 s late. All jobs were quarantined although no merge had started, and writes stayed refused after the link recovered.

**Cause.** The owner counted each grant that missed the executor's deadline as a lost attempt.

**Fix.** A loss counts only after a renewal has said that the merge has started. A late report resets the count, because it shows that the executor survived.

**Cost.** One more renewal at the start of each retry.

**Test.** `LostAttemptTest.grantsThatNeverArriveAreNoFailures` and `attemptsWhoseReportsArriveLateAreNoFailures`.
