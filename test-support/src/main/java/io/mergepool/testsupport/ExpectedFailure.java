package io.mergepool.testsupport;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. The test passes if one of its assertions fails, and is not reported as skipped.
 * Any other exception fails it.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureInterceptor.class)
public @interface ExpectedFailure {
    /** Describes the bug, which the README lists under "Known issues", or the fault outside the fault model. */
    String value();

    /** Whether the bug shows only in some runs. Otherwise a run without a failed assertion fails the test. */
    boolean isIntermittent() default false;
}
