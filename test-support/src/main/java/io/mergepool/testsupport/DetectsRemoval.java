package io.mergepool.testsupport;

import io.mergepool.common.SafetyRule;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestTemplate;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Replaces {@code @Test}. The test must pass with all rules, and then runs once more without each rule of
 * {@link #value}, which must make it fail. A removal affects only this JVM, and only the test method.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("safety-rule")
@TestTemplate
@ExtendWith(RuleRemovalExtension.class)
public @interface DetectsRemoval {
    SafetyRule[] value();
}
