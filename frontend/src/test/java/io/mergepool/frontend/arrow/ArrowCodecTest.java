package io.mergepool.frontend.arrow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.arrow.flight.impl.Flight;
import org.junit.jupiter.api.Test;

/** The result encoder against the stream decoder, on whole and on damaged messages. */
class ArrowCodecTest {
    private static final List<ColumnType> TYPES = List.of(
            ColumnType.BOOLEAN,
            ColumnType.INT,
            ColumnType.BIGINT,
            ColumnType.DOUBLE,
            ColumnType.createDecimal(18, 2),
            ColumnType.createDecimal(38, 2),
            ColumnType.VARCHAR,
            ColumnType.DATE,
            ColumnType.TIMESTAMP);

    private final ArrowResultEncoder encoder = new ArrowResultEncoder(
            TYPES.stream().map(type -> new Column(type.toString(), type, true)).toList());

    private static RowBatch createRows(Random random, int rowCount) {
        RowBatchBuilder builder = new RowBatchBuilder(TYPES);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            List<Object> row = Lists.newArrayList(
                    random.nextBoolean(),
                    random.nextInt(),
                    random.nextLong(),
                    random.nextGaussian(),
                    BigDecimal.valueOf(random.nextLong() / 10, 2),
                    BigDecimal.valueOf(random.nextLong(), 2).multiply(BigDecimal.valueOf(random.nextLong())),
                    "aé😀".repeat(random.nextInt(20)),
                    LocalDate.ofEpochDay(random.nextInt()),
                    Instant.EPOCH.plus(random.nextLong(), ChronoUnit.MICROS));
            row.set(random.nextInt(row.size()), null);
            builder.appendValues(row, false);
        }
        return builder.build();
    }

    @Test
    void splitsLargeBatchIntoMessagesThatDecodeToSameRows() {
        RowBatch rows = createRows(new Random(1), 30_001);
        List<ColumnVector> columns = new ArrayList<>(rows.columns());
        int textIndex = TYPES.indexOf(ColumnType.VARCHAR);
        BytesVector text = (BytesVector) columns.get(textIndex);
        int[] codes = new Random(2).ints(rows.rowCount(), 0, 100).toArray();
        columns.set(textIndex, new BytesVector(text.data(), text.offsets(), codes, null));
        for (RowBatch batch : List.of(rows, new RowBatch(rows.rowCount(), columns, null))) {
            ArrowStreamDecoder decoder = new ArrowStreamDecoder();
            decoder.decodeMessage(encoder.getSchemaData());
            List<Flight.FlightData> messages = Lists.newArrayList(encoder.encodeBatch(batch));
            assertThat(messages)
                    .hasSizeGreaterThan(2)
                    .allMatch(message -> message.getDataBody().size() <= 1 << 20);
            RowBatch decoded = RowBatches.concatenate(messages.stream()
                    .map(message -> decoder.decodeMessage(message).rows())
                    .toList());
            assertThat(RowBatches.toObjects(decoded, TYPES)).isEqualTo(RowBatches.toObjects(batch, TYPES));
        }
    }

    @Test
    void refusesDamagedMessageOrReturnsValidValues() {
        Random random = new Random(3);
        Flight.FlightData data = encoder.encodeBatch(createRows(random, 5)).next();
        int refusedCount = 0;
        for (int trial = 0; trial < 20_000; trial++) {
            Flight.FlightData.Builder schema = encoder.getSchemaData().toBuilder();
            Flight.FlightData.Builder batch = data.toBuilder();
            switch (trial % 3) {
                case 0 -> schema.setDataHeader(damageBytes(schema.getDataHeader(), random));
                case 1 -> batch.setDataHeader(damageBytes(batch.getDataHeader(), random));
                default -> batch.setDataBody(damageBytes(batch.getDataBody(), random));
            }
            ArrowStreamDecoder decoder = new ArrowStreamDecoder();
            ArrowStreamDecoder.DecodedBatch decoded;
            try {
                decoder.decodeMessage(schema.build());
                decoded = decoder.decodeMessage(batch.build());
            } catch (MergepoolException error) {
                assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
                refusedCount++;
                continue;
            }
            if (decoded != null) {
                // The builder refuses a value that its type cannot hold.
                RowBatchBuilder builder = new RowBatchBuilder(decoded.types());
                RowBatches.toObjects(decoded.rows(), decoded.types()).forEach(row -> builder.appendValues(row, false));
            }
        }
        assertThat(refusedCount).isGreaterThan(5000);
    }

    private static ByteString damageBytes(ByteString original, Random random) {
        byte[] bytes = original.toByteArray();
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        return ByteString.copyFrom(bytes, 0, random.nextInt(10) == 0 ? random.nextInt(bytes.length) : bytes.length);
    }
}
