package io.mergepool.bench.queries;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads a resource whose sections start with a line "-- name: NAME" and hold statements that end with a semicolon. */
final class SqlScript {
    private SqlScript() {}

    static Map<String, List<String>> readSections(String resourceName) throws IOException {
        String text = Resources.toString(Resources.getResource(SqlScript.class, resourceName), UTF_8);
        Map<String, List<String>> sections = new LinkedHashMap<>();
        for (String section : Iterables.skip(Splitter.on("\n-- name: ").split(text), 1)) {
            int nameEnd = section.indexOf('\n');
            sections.put(
                    section.substring(0, nameEnd),
                    Splitter.on(';').trimResults().omitEmptyStrings().splitToList(section.substring(nameEnd)));
        }
        return sections;
    }
}
