package io.mergepool.testsupport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.SafetyRule;
import io.mergepool.testsupport.RuleRemovalExtension.RunWithoutRule;
import org.junit.jupiter.api.Test;

final class DetectsRemovalTest {
    private static final SafetyRule RULE = SafetyRule.values()[0];

    @Test
    void passesAndRestoresRuleIfTestFailsWithoutIt() {
        new RunWithoutRule(RULE).runTest(() -> {
            assertThat(RULE.isEnforced()).isTrue();
            return null;
        });

        assertThat(RULE.isEnforced()).isTrue();
    }

    @Test
    void failsIfTestPassesWithoutRule() {
        assertThatThrownBy(() -> new RunWithoutRule(RULE).runTest(() -> null))
                .hasMessage("The test passes without rule=" + RULE);
    }
}
