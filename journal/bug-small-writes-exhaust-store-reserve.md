# Small writes exhaust a full blob server's reserve

**Found by:** an independent model tester.

**How it showed:** One-row `INSERT`s filled a server with `--max-stored-bytes` of 48 MiB. `DROP TABLE` then timed out, and a restarted node exited with status 507 from its startup check. No data was lost. Runs with 64, 96 and 128 MiB passed, and it was not shown with the default reserve.

**Cause:** `TransferClass.classifyUpload` takes every new object of up to 4 KiB for a lease, fence or marker, so small log slots and statement records use their reserve.

**Open:** No fix was attempted. One must tell slots with rows from the fences that have the same keys. By the code, raising `--max-stored-bytes` or freeing disk space ends the state.

**Test:** `ReplicaTest.acceptsNewLeaseAfterSmallSlotsHaveFilledService`, an expected failure.
