package io.mergepool.query.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TextFunctionsTest {
    private final Random random = new Random(1);

    private String createText(int length) {
        StringBuilder text = new StringBuilder();
        random.ints(length, 0, 12).forEach(number -> text.append(number == 0 ? 'b' : 'a'));
        return text.toString();
    }

    @Test
    void searchesAsStringDoes() {
        for (int round = 0; round < 2000; round++) {
            String term = createText(1 + random.nextInt(60));
            String text =
                    createText(random.nextInt(200)) + term.repeat(random.nextInt(3)) + createText(random.nextInt(50));

            assertThat(TextFunctions.findPosition(term, text)).isEqualTo(text.indexOf(term) + 1);
            assertThat(TextFunctions.replaceText(text, term, "-")).isEqualTo(text.replace(term, "-"));
            String[] parts = text.split(Pattern.quote(term), -1);
            assertThat(TextFunctions.getPart(text, term, -1)).isEqualTo(parts[parts.length - 1]);
        }
    }

    /** With a quadratic search, the rounds take more than 10^13 steps. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void searchesForLongTermThatAlmostMatchesEverywhere() {
        String text = "a".repeat(1_000_000);
        String term = "a".repeat(250_000) + "b" + "a".repeat(250_000);
        String characters = "b".repeat(1_000_000) + "a";
        for (int round = 0; round < 20; round++) {
            assertThat(TextFunctions.findPosition(term, text)).isZero();
            assertThat(TextFunctions.replaceText(text, term, "")).hasSameSizeAs(text);
            assertThat(TextFunctions.getPart(text, term, 2)).isEmpty();
            assertThat(TextFunctions.trimCharacters(text, characters, true, false))
                    .isEmpty();
        }
    }
}
