package io.mergepool.query.plan;

/**
 * A column of a join's left input and one of its right input, of equal types.
 *
 * @param matchesNulls whether NULL equals NULL
 */
public record JoinKey(int leftIndex, int rightIndex, boolean matchesNulls) {}
