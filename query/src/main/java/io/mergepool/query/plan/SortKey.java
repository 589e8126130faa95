package io.mergepool.query.plan;

/** One column of an order. {@code isNullFirst} holds in either direction. */
public record SortKey(int columnIndex, boolean isDescending, boolean isNullFirst) {}
