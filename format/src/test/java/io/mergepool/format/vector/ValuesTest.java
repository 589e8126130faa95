package io.mergepool.format.vector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.format.batch.RowBatchBuilder;
import io.mergepool.format.batch.RowBatches;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ValuesTest {
    static Stream<Arguments> listUnrepresentableValues() {
        return Stream.of(
                Arguments.of(ColumnType.INT, 1L << 31),
                Arguments.of(ColumnType.BIGINT, 1.5),
                Arguments.of(ColumnType.BIGINT, Double.NaN),
                Arguments.of(ColumnType.BIGINT, "1"),
                Arguments.of(ColumnType.createDecimal(4, 2), new BigDecimal("100")),
                Arguments.of(ColumnType.createDecimal(4, 2), new BigDecimal("0.001")),
                Arguments.of(ColumnType.createDecimal(38, 0), new BigDecimal("1e999999999")),
                Arguments.of(ColumnType.DATE, LocalDate.MAX),
                Arguments.of(ColumnType.TIMESTAMP, Instant.ofEpochSecond(0, 1)),
                Arguments.of(ColumnType.TIMESTAMP, Instant.MIN),
                Arguments.of(ColumnType.VARCHAR, 1));
    }

    @ParameterizedTest
    @MethodSource("listUnrepresentableValues")
    void rejectsValueInsteadOfRounding(ColumnType type, Object value) {
        assertThatThrownBy(() -> Values.toScalar(type, value))
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.INVALID_ARGUMENT))
                .hasMessageContainingAll(type.toString(), value.toString());
    }

    @Test
    void builderAppendsNothingForRejectedRow() {
        List<ColumnType> types = List.of(ColumnType.VARCHAR, ColumnType.createDecimal(30, 2));
        RowBatchBuilder rows = new RowBatchBuilder(types);

        assertThatThrownBy(() -> rows.appendUpsert("rejected", "text")).isInstanceOf(MergepoolException.class);
        rows.appendUpsert("accepted", -5);

        assertThat(RowBatches.toObjects(rows.build(), types))
                .containsExactly(List.of("accepted", new BigDecimal("-5.00")));
    }
}
