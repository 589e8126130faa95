package io.mergepool.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import org.junit.jupiter.api.Test;

final class ScanPermitsTest {
    @Test
    void refusesAScanBeyondTheLimitUntilOthersEnd() {
        ScanPermits permits = new ScanPermits("aggregations", 2, 2);

        assertThatThrownBy(() -> permits.runStep(() -> permits.runStep(() -> permits.runStep(() -> "third"))))
                .isInstanceOfSatisfying(
                        MergepoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.RETRY_LATER))
                .hasMessageContaining("2 aggregations");
        assertThat(permits.<String>runStep(() -> permits.runStep(() -> "second")))
                .isEqualTo("second");
    }
}
