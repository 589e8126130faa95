# Blob servers with snapshots but no log segments elected a leader

**Found by:** an independent model tester.

**How it showed:** Three servers that had a snapshot lost their `log_*` files. They served the snapshot's state and deleted the later bodies as orphans.

**Cause:** A server with an empty log reports its snapshot's index, which `MissingLogCheck` took for a log.

**Fix:** A server reports `is_log_missing` from a start without entries until it has one. A snapshot is published only after a later entry is committed, so a majority without entries has lost some. With `--trust-data-directory`, only a remaining log is elected.

**Cost:** A follower that restarts between receiving a snapshot and its next entry also counts as having no log. If a second of three servers has an empty disk then, the election needs the flag.

**Left:** The loss of only the last segments needs [another check](blob-majority-loses-last-segments.md).

**Tests:** `MissingLogTest.electsNoLeaderFromSnapshotsWithoutLogSegments`, `electsRemainingLogInsteadOfSnapshotsIfTrusted` and `restoresLogSegmentsOfOneServer`.
