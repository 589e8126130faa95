package io.mergepool.testsupport;

import io.mergepool.common.SafetyRule;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.Extension;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.extension.TestTemplateInvocationContext;
import org.junit.jupiter.api.extension.TestTemplateInvocationContextProvider;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Implements {@link DetectsRemoval}. */
final class RuleRemovalExtension implements TestTemplateInvocationContextProvider {
    private static final Logger LOGGER = LoggerFactory.getLogger(RuleRemovalExtension.class);

    private record RunWithAllRules() implements TestTemplateInvocationContext {}

    record RunWithoutRule(SafetyRule rule) implements TestTemplateInvocationContext, InvocationInterceptor {
        @Override
        public String getDisplayName(int invocationIndex) {
            return "without " + rule;
        }

        @Override
        public List<Extension> getAdditionalExtensions() {
            return List.of(this);
        }

        @Override
        public void interceptTestTemplateMethod(
                Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context) {
            runTest(invocation);
        }

        void runTest(Invocation<Void> invocation) {
            SafetyRule.setRemovedRule(rule);
            try {
                invocation.proceed();
            } catch (Throwable failure) {
                LOGGER.warn("Detected the removal of rule={}: {}", rule, failure.toString());
                return;
            } finally {
                SafetyRule.setRemovedRule(null);
            }
            throw new AssertionError("The test passes without rule=" + rule);
        }
    }

    @Override
    public boolean supportsTestTemplate(ExtensionContext context) {
        return true;
    }

    @Override
    public Stream<TestTemplateInvocationContext> provideTestTemplateInvocationContexts(ExtensionContext context) {
        DetectsRemoval mark = context.getRequiredTestMethod().getAnnotation(DetectsRemoval.class);
        return Stream.concat(
                Stream.of(new RunWithAllRules()), Arrays.stream(mark.value()).map(RunWithoutRule::new));
    }
}
