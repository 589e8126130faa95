# The recovery from a minority's Raft logs split the blob service

**Found by:** an independent model tester.

**How it showed:** Two of three servers lost `raft/`, and all started with `--trust-data-directory`, as documented. If the one with the log started last, all answered 503, and their log advised starting it on an empty directory.

**Cause:** With the flag, an empty directory joined once a majority had reported, so the two formed a new service. The test omitted the deletion of `raft/`.

**Fix:** A majority suffices only if one of its directories has taken part in a service. With the flag, a server also refuses a candidate with an empty log once another server has reported a log and bodies. The message about missing logs no longer advises empty directories.

**Cost:** The first start of a service needs all servers, also with the flag.

**Tests:** `MissingLogTest.electsOnlyRemainingLogOnlyIfTrusted`, which now follows the procedure, and `MissingLogCheckTest`.
