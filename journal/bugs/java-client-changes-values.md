# The Java client replaced unpaired surrogates and rounded integers

**Found by:** an independent model tester of the clients and connectors.

**How it showed:** Two keys that were cut inside an emoji both overwrote the key `sale?`. The `Long` 9007199254740993 was stored in a DOUBLE column as 9007199254740992.

**Cause:** `String.getBytes` and protobuf write `?` for an unpaired surrogate, and `JavaValues` called `doubleValue()` on any number.

**Fix:** Values, parameters and SQL text are checked with Guava's `Utf8`; the JDBC driver checks SQL text too. Only a decimal fraction may round to a DOUBLE. Times are still cut to microseconds, as documented, because `Instant.now()` has nanoseconds.

**Cost:** One more pass over each string. Not measured.

**Test:** `JavaValuesTest`. It fails without the fix.
