# A `decimal256` that fits its column was refused

**Found by:** a model developer, by reading, and confirmed on a real node.

**How it showed:** An ingest of 12.5 as `decimal256(76, 38)` into `DECIMAL(10, 2)` failed with "the value has more digits than DECIMAL(38, 38)", and so did
such a parameter. A scale above 38 or below 0 was unsupported. The manual promises to convert any decimal whose value does not change.

**Cause:** The decoder clamped the Arrow precision to 38 and kept the scale, which left no integer digit.

**Fix:** An Arrow decimal type that exceeds `DECIMAL` is decoded as text, from which each value is converted exactly. A parameter loses its trailing zeros only
if it has more than 38 digits with them, so every value that was accepted before has the same scale and fingerprint.

**Cost:** Such a column takes a byte for each digit instead of 16 bytes a value, and is always converted. One batch of 1.4 million values took 7.5 s
(one run, on an overloaded machine). Types of up to 38 digits are decoded as before.

**Test:** Ten cases of `IngestTest`, and `FlightSqlProtocolTest.bindsDecimal256WithAtMost38SignificantDigits`, fail without the fix.
