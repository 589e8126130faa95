# A deleted tenant's rows stayed in a log without a leader

**Found by:** an independent model tester.

**How it showed:** After `tenant delete` of a stream's last tenant and a rolling restart, the log still held its values after 150 s.

**Cause:** Nodes follow only the streams of existing tenants, and only a leader trims. The check that gives every stream a leader ran once an hour, counted from the process's start.

**Fix:** It also runs whenever the live nodes have changed, which costs 16 reads.

**Test:** `LeaderlessStreamTest`.
