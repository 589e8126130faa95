package io.mergepool.query.operator;

import java.util.List;

/** A predicate made of comparisons between table columns and values that do not depend on the row. Has no NOT. */
public sealed interface Condition {
    record Compare(int columnIndex, Comparison comparison, Expression value) implements Condition {}

    record NullCheck(int columnIndex, boolean isNull) implements Condition {}

    record And(List<Condition> operands) implements Condition {}

    record Or(List<Condition> operands) implements Condition {}
}
