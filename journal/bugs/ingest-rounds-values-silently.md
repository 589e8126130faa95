# Ingest rounded integers and truncated times, depending on the Arrow type

Found by two independent model testers, of the DML area (`ingest_rounds_integer_to_double`) and of the clients area.

**Symptom.** 9007199254740993 as `uint64`, a whole decimal or text was acknowledged and stored in a `DOUBLE` column as
...992. The text `2026-01-01 00:00:00.123456789` was stored as ...123456. The same values as `int64` and `timestamp[ns]` were refused.

**Cause.** `Casts.castExactly` checked only a `Long` source against its `DOUBLE`, and truncated parsed text to microseconds
before it compared the two times.

**Fix.** Every whole source value must be exact in the `DOUBLE`, and text keeps its nanoseconds until the comparison. Text
with an exponent, such as `1e300`, is floating-point notation and still rounds: refusing it would refuse printed doubles.

**Cost.** A decimal comparison for each converted value of 2^53 or more; not measured.

**Test.** Five new cases of `IngestTest.writesNothingIfAnyBatchIsInvalid`, and six of `convertsWithoutLoss` for what must stay
accepted. They were not run on the unfixed code; the testers' scripts fail there.
