package io.mergepool.sql.bind;

import org.jspecify.annotations.Nullable;

/**
 * A parameter that the client has declared as an interval.
 *
 * @param text as in an INTERVAL literal, or null for NULL
 */
public record IntervalParameter(@Nullable String text) {}
