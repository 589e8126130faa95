package io.mergepool.cli.load;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.math.BigIntegerMath;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** A named index of evenly spaced integers, which pandas stores in a Parquet file's footer instead of a column. */
record PandasRangeIndex(String name, long start, long step) {
    static final String METADATA_KEY = "pandas";

    /**
     * Returns null unless {@code metadata} describes a named range of {@code rowCount} 64-bit integers. pandas also ignores
     * a range of another length, which remains when a tool filters the rows and copies the metadata.
     */
    static @Nullable PandasRangeIndex parseMetadata(@Nullable String metadata, long rowCount) {
        if (metadata == null) {
            return null;
        }
        try {
            JsonNode index = JsonMapper.builder()
                    .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                    .build()
                    .readTree(metadata)
                    .path("index_columns")
                    .path(0);
            if (!index.path("kind").asText().equals("range") || !index.hasNonNull("name")) {
                return null;
            }
            BigInteger start = index.path("start").bigIntegerValue();
            BigInteger stop = index.path("stop").bigIntegerValue();
            BigInteger step = index.path("step").bigIntegerValue();
            BigInteger length = BigIntegerMath.divide(stop.subtract(start), step, RoundingMode.CEILING);
            BigInteger lastValue = start.add(step.multiply(length.subtract(BigInteger.ONE)));
            return length.longValueExact() == rowCount && lastValue.bitLength() < Long.SIZE
                    ? new PandasRangeIndex(index.path("name").asText(), start.longValueExact(), step.longValueExact())
                    : null;
        } catch (JacksonException | ArithmeticException _) {
            // The stored columns are readable without valid metadata.
            return null;
        }
    }

    long getValue(long rowIndex) {
        return start + rowIndex * step;
    }
}
