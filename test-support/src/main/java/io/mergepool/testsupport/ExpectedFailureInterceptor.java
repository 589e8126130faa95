package io.mergepool.testsupport;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureInterceptor implements InvocationInterceptor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExpectedFailureInterceptor.class);

    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        runTest(invocation, method.getExecutable().getAnnotation(ExpectedFailure.class));
    }

    static void runTest(Invocation<Void> invocation, ExpectedFailure mark) throws Throwable {
        try {
            invocation.proceed();
        } catch (AssertionError failure) {
            LOGGER.warn("Expected failure: bug={}, assertion={}", mark.value(), failure.getMessage());
            return;
        }
        if (!mark.isIntermittent()) {
            throw new AssertionError("The test passed, so remove @ExpectedFailure: bug=" + mark.value());
        }
    }
}
