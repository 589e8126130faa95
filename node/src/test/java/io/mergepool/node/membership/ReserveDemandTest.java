package io.mergepool.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReserveDemandTest {
    @ParameterizedTest
    @CsvSource({"0.33, 0.31, 35", "0.335, 0.325, 35", "0.352, 0.243, 40", "0.36, 0.28, 40", "0.4, 0.4, 50", "0.6, 0, 50"
    })
    void requestsDefaultReserveOnlyFarAboveLimits(double firstFraction, double secondFraction, int expectedPercent) {
        assertThat(new ReserveDemand().computeNeededPercent(Map.of("a", firstFraction, "b", secondFraction), 35, 0))
                .hasValue(expectedPercent);
    }
}
