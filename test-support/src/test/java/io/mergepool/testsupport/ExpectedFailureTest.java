package io.mergepool.testsupport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class ExpectedFailureTest {
    @Test
    @ExpectedFailure("example")
    void passesIfAssertionFails() {
        assertThat("actual").isEqualTo("expected");
    }

    @Test
    void failsIfTestPasses() {
        assertThatThrownBy(() -> ExpectedFailureInterceptor.runTest(() -> null, getMark()))
                .hasMessageContaining("remove @ExpectedFailure");
    }

    @Test
    void failsOnOtherException() {
        assertThatThrownBy(() -> ExpectedFailureInterceptor.runTest(
                        () -> {
                            throw new IllegalStateException("broken set-up");
                        },
                        getMark()))
                .hasMessage("broken set-up");
    }

    private static ExpectedFailure getMark() throws NoSuchMethodException {
        return ExpectedFailureTest.class
                .getDeclaredMethod("passesIfAssertionFails")
                .getAnnotation(ExpectedFailure.class);
    }
}
