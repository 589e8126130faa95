package io.mergepool.storage.cache;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import org.junit.jupiter.api.Test;

final class ConcurrencyLimitTest {
    @Test
    void refusesAQueryUntilAPermitIsReleased() {
        ConcurrencyLimit limit = new ConcurrencyLimit(/* threadsPerProcessor= */ 1e-6);
        limit.admitQuery();
        assertThatThrownBy(limit::admitQuery)
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.RETRY_LATER));
        limit.releasePermit();
        limit.admitQuery();
    }
}
