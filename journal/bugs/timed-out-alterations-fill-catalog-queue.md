# Timed-out ALTER TABLE attempts filled the tenant's catalog queue

**Found by** an independent model tester, in thread dumps.

**Symptom.** Catalog requests took 50 ms, and four clients repeated `RENAME COLUMN` with a timeout of 0.5 s for 25 s. After they had stopped,
the tenant's next rename took 75 s instead of about 2 s. Writes and another tenant's rename were not blocked.

**Cause.** Every abandoned attempt still ran all its catalog updates and barriers, so repeats arrived faster than they ended.

**Fix.** An attempt ends if its call is cancelled when its first catalog update leaves the queue. The same rename then took 2.2 s (one run each).
An attempt that has passed that point continues, because stopping it would leave a reserved column or name. It can therefore
complete after its client's timeout, whose outcome is documented as unknown.

**Cost.** None measured.

**Test.** `LateAttemptTest.alterationCancelledInCatalogQueueChangesNothing`. Its three cases fail without the fix.
