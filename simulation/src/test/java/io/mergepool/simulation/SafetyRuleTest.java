package io.mergepool.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.common.SafetyRule;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads the sources, because no class path has the tests of all modules. */
class SafetyRuleTest {
    private static final Pattern RULE_NAME = Pattern.compile("SafetyRule\\.(\\w+)");

    @Test
    void eachRuleHasConditionInProduct() throws IOException {
        assertThat(findRules("src/main", "SafetyRule\\.\\w+\\s*\\.is(Enforced|Removed)\\("))
                .contains(SafetyRule.values());
    }

    @Test
    void eachRuleWithoutSeedHasDetectingTest() throws IOException {
        assertThat(findRules("src/test", "@DetectsRemoval\\([^)]*\\)"))
                .containsAll(Arrays.stream(SafetyRule.values())
                        .filter(rule -> rule.getDetector() == SafetyRule.Detector.TEST)
                        .toList());
    }

    /** Returns the rules that matches of {@code regex} name in {@code sourceDirectory} of any module. */
    private static Set<SafetyRule> findRules(String sourceDirectory, String regex) throws IOException {
        Set<SafetyRule> rules = EnumSet.noneOf(SafetyRule.class);
        try (DirectoryStream<Path> modules =
                Files.newDirectoryStream(Path.of(".."), module -> Files.isDirectory(module.resolve(sourceDirectory)))) {
            for (Path module : modules) {
                Pattern.compile(regex)
                        .matcher(readSources(module.resolve(sourceDirectory)))
                        .results()
                        .flatMap(match -> RULE_NAME.matcher(match.group()).results())
                        .forEach(name -> rules.add(SafetyRule.valueOf(name.group(1))));
            }
        }
        return rules;
    }

    private static String readSources(Path directory) throws IOException {
        StringBuilder text = new StringBuilder();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file :
                    paths.filter(path -> path.toString().endsWith(".java")).toList()) {
                text.append(Files.readString(file));
            }
        }
        return text.toString();
    }
}
