# Two procedures of the operations manual failed as worded

**Found by:** an independent model tester of the operator's tools.

**How it showed:** With version 1 of the AWS CLI, a restore emptied the bucket, and then every upload failed with "Using CRC32C requires an additional
dependency". In a rotation of the secrets, the second `secrets export-executor` failed with "already exists".

**Cause:** The manual named no version of the AWS CLI, whose version 1 needs another package for that checksum. It also omitted that the `secrets`
commands never overwrite a file.

**Fix:** `docs/operations.md` requires version 2, with which the tester's restore passed, and says to delete the executors' file before each export.

**Cost:** None. No code changed.

**Test:** `SecretRotationTest` exports the executors' file after each step, as the manual says. No test runs the AWS CLI.
