package io.mergepool.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.Float8Vector;
import org.junit.jupiter.api.Test;

class JavaValuesTest {
    @Test
    void roundsOnlyDecimalFractionsToDouble() {
        try (BufferAllocator allocator = new RootAllocator();
                Float8Vector vector = new Float8Vector("rate", allocator)) {
            for (Number number : List.<Number>of(1L << 62, new BigDecimal("0.1"), 1e23, 7)) {
                JavaValues.setValue(vector, 0, number);
                assertThat(vector.get(0)).isEqualTo(number.doubleValue());
            }
            for (Number number : List.<Number>of(
                    (1L << 53) + 1,
                    Long.MAX_VALUE,
                    new BigDecimal("-9007199254740993.00"),
                    new BigDecimal("1e400"),
                    new BigDecimal("1e-400"))) {
                assertThatThrownBy(() -> JavaValues.setValue(vector, 0, number))
                        .hasMessageStartingWith("Column rate cannot hold");
            }
        }
    }

    @Test
    void refusesUnpairedSurrogateInStatementAndParameter() {
        assertThatThrownBy(() -> FlightMessages.createTicket("SELECT '\ud800'", List.of()))
                .hasMessageContaining("not valid Unicode");
        assertThatThrownBy(() -> FlightMessages.createTicket("SELECT ?", List.of("\ud800")))
                .hasMessageContaining("not valid Unicode");
    }
}
