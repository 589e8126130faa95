# The promise check reported a gap after its last request

**Found by** a developer, in the records of a failed run.

**Symptom.** Two classes of requests had a gap at the end of the record, although none of their requests had failed or was slow.

**Cause.** The last gap of each class ended with the monitor's slowest command, when that class no longer sent requests.

**Fix.** Each probe records `probe_end` after its last request has returned, and the last gap ends there. The limits are unchanged. An independent
model tester read the change and judged it as strict for real gaps.

**Cost.** None; the product is unchanged.

**Test.** The unit tests in `tools/promise-check`.
