package io.mergepool.format.batch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class UuidBatchTest {
    private static final String UUID_TEXT = "01234567-89ab-cdef-fedc-ba9876543210";

    /** Returns the encoded size. */
    private static int verifyRoundTrip(List<String> expectedValues) {
        ColumnBuilder column = new ColumnBuilder(true, expectedValues.size());
        for (String value : expectedValues) {
            if (value == null) {
                column.appendNull();
            } else {
                column.appendBytes(value.getBytes(ISO_8859_1), 0, value.length());
            }
        }
        byte[] encoded = BatchCodec.encode(new RowBatch(expectedValues.size(), List.of(column.build()), null));
        BytesVector decoded = (BytesVector) BatchCodec.decode(encoded).columns().getFirst();
        assertThat(IntStream.range(0, expectedValues.size())
                        .mapToObj(row -> decoded.isNull(row)
                                ? null
                                : new String(
                                        decoded.data(),
                                        decoded.getStart(row),
                                        decoded.getEnd(row) - decoded.getStart(row),
                                        ISO_8859_1)))
                .containsExactlyElementsOf(expectedValues);
        return encoded.length;
    }

    @Test
    void storesUuidInSixteenBytes() {
        SplittableRandom random = new SplittableRandom(1);
        List<String> values =
                new ArrayList<>(Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
                        .limit(1000)
                        .toList());
        assertThat(verifyRoundTrip(values)).isBetween(16_000, 16_020);

        values.set(5, null);
        verifyRoundTrip(values);
        verifyRoundTrip(
                IntStream.range(0, 100).mapToObj(row -> values.get(row % 7)).toList());
    }

    @Test
    void keepsEveryByteAtEveryPosition() {
        for (int position = 0; position < UUID_TEXT.length(); position++) {
            for (char character = 0; character < 256; character++) {
                StringBuilder text = new StringBuilder(UUID_TEXT);
                text.setCharAt(position, character);
                verifyRoundTrip(List.of(new UUID(1, 2).toString(), text.toString()));
            }
        }
    }

    @Test
    void keepsValuesWhoseConcatenationIsUuids() {
        verifyRoundTrip(Arrays.asList(UUID_TEXT + UUID_TEXT, ""));
        verifyRoundTrip(Arrays.asList(UUID_TEXT.substring(0, 35), "0" + UUID_TEXT));
    }
}
