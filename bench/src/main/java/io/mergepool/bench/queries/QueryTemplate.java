package io.mergepool.bench.queries;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A query with placeholders in braces: {@code 1..9} for an integer, {@code a|b} for a word, and {@code scale}. Equal
 * placeholders get equal values, and each run takes the next value of each.
 */
record QueryTemplate(String name, String text) {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(?:(\\d+)\\.\\.(\\d+)|([^}]+))}");

    static List<QueryTemplate> readTemplates(String... resourceNames) throws IOException {
        List<QueryTemplate> templates = new ArrayList<>();
        for (String resourceName : resourceNames) {
            SqlScript.readSections(resourceName)
                    .forEach((name, statements) -> templates.add(new QueryTemplate(name, statements.getFirst())));
        }
        return templates;
    }

    String formatQuery(int runIndex, BigDecimal scale) {
        return PLACEHOLDER.matcher(text).replaceAll(match -> {
            if (match.group(1) != null) {
                int low = Integer.parseInt(match.group(1));
                return Integer.toString(low + runIndex % (Integer.parseInt(match.group(2)) - low + 1));
            }
            List<String> words = Splitter.on('|').splitToList(match.group(3));
            return words.equals(List.of("scale")) ? scale.toPlainString() : words.get(runIndex % words.size());
        });
    }
}
