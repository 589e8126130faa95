package io.mergepool.common;

import java.util.Comparator;
import java.util.Locale;

/**
 * The one comparison of SQL names: tables, columns, aliases and windows. {@link String#equalsIgnoreCase} is a different
 * relation, which equates the distinct names "sira" and "sıra".
 */
public final class Identifiers {
    public static final Comparator<String> ORDER = Comparator.comparing(Identifiers::normalizeName);

    private Identifiers() {}

    /** Stored catalogs are unique under this function, and stored fingerprints hash its result, so it must not change. */
    public static String normalizeName(String name) {
        return name.toLowerCase(Locale.ROOT);
    }

    public static boolean isSameName(String first, String second) {
        return normalizeName(first).equals(normalizeName(second));
    }
}
