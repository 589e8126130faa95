package io.mergepool.format.key;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.LongVector;
import io.mergepool.format.vector.Values;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyCodecTest {
    private static final List<ColumnType> TYPES = List.of(ColumnType.VARCHAR, ColumnType.INT);

    private final KeyCodec codec = new KeyCodec(TYPES, List.of(0, 1));

    @Test
    void keepsStoredKeyEncoding() {
        BytesVector keys = codec.encodeKeys(
                new RowBatchBuilder(TYPES).appendUpsert("a\0", -2).build());

        assertThat(HexFormat.of().formatHex(keys.data(), 0, keys.getEnd(0)))
                .isEqualTo("6100ff0001" + "7ffffffffffffffe");
    }

    @Test
    void keepsStoredShardAssignment() {
        assertThat(LongStream.range(0, 4)
                        .map(length -> KeyCodec.getShardIndex(new byte[8 << length], 0, 8 << length, 1_000)))
                .containsExactly(79L, 189L, 439L, 372L);
    }

    /** A stream's leader compares the fingerprints of other processes. */
    @Test
    void fingerprintIsEqualInEveryProcess() {
        byte[] key = "order-123456789".getBytes(UTF_8);

        assertThat(LongStream.of(3, 8, 15).map(length -> Keys.computeFingerprint(key, 0, (int) length)))
                .containsExactly(3793928921858343684L, 5410442061193052234L, 5611062500732796386L);
    }

    @Test
    void prefixRangeHoldsExactlyKeysWithThatValue() {
        RowBatchBuilder rows = new RowBatchBuilder(TYPES);
        List<String> names = List.of("", "a", "a\0", "a\1", "ab", "b");
        names.forEach(name -> rows.appendUpsert(name, Integer.MIN_VALUE).appendUpsert(name, Integer.MAX_VALUE));
        BytesVector keys = codec.encodeKeys(rows.build());

        for (String name : names) {
            byte[] start = codec.encodePrefix(List.of(Values.toScalar(ColumnType.VARCHAR, name)));
            byte[] end = KeyCodec.getPrefixSuccessor(start);
            for (int row = 0; row < rows.getRowCount(); row++) {
                assertThat(KeyCodec.compareKeys(keys, row, start) >= 0 && KeyCodec.compareKeys(keys, row, end) < 0)
                        .isEqualTo(names.get(row / 2).equals(name));
            }
        }
        assertThat(KeyCodec.getPrefixSuccessor(new byte[] {-1, -1})).isEmpty();
    }

    @Test
    void splitsRowsEvenlyAndKeepsTheirOrder() {
        RowBatchBuilder rows = new RowBatchBuilder(TYPES);
        LongStream.range(0, 8_000).forEach(id -> rows.appendUpsert("tenant", id));

        Map<Integer, RowBatch> shards =
                Maps.transformValues(BatchCodec.encodeByShard(rows.build(), codec, 8), BatchCodec::decode);

        assertThat(shards.values().stream().mapToInt(RowBatch::rowCount).sum()).isEqualTo(8_000);
        shards.forEach((shardIndex, batch) -> {
            BytesVector keys = codec.encodeKeys(batch);
            assertThat(batch.rowCount()).isBetween(880, 1_120);
            assertThat(((LongVector) batch.columns().get(1)).values()).isSorted();
            assertThat(KeyCodec.getShardIndex(keys.data(), 0, keys.getEnd(0), 8))
                    .isEqualTo(shardIndex);
        });
    }
}
