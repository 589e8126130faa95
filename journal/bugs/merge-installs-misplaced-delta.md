# A merge installed another file's rows in place of a delta file

**Found by** an independent model tester.

**Symptom.** A delta file was replaced with another tenant's of the same size, types, row count and first sequence. The pool merged it, and the tenant read the other's rows for good. `table verify` passed from then on.

**Cause.** A node compares a delta file with the manifest's CRC32C. A merge checked only the checksum within the file.

**Fix.** The merge compares the manifest's checksum too.

**Cost.** A second CRC32C pass over each delta file that an executor reads.

**Test.** `DamagedInputTest.mergeRejectsAnotherValidFile`.
