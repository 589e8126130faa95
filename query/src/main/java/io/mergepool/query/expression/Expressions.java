package io.mergepool.query.expression;

import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.value.Casts;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Structural operations on expressions. None of them simplifies or evaluates. */
public final class Expressions {
    public static final int CHARACTERS_PER_NODE = 64;

    private Expressions() {}

    /** Returns the arguments of an AND, nothing for TRUE, and otherwise {@code condition} alone. */
    public static List<Expression> splitConjuncts(Expression condition) {
        return condition.equals(Expression.TRUE) ? List.of() : splitArguments(condition, ScalarFunction.AND);
    }

    public static List<Expression> splitDisjuncts(Expression condition) {
        return splitArguments(condition, ScalarFunction.OR);
    }

    private static List<Expression> splitArguments(Expression expression, ScalarFunction function) {
        return expression instanceof Call call && call.function() == function ? call.arguments() : List.of(expression);
    }

    public static Expression combineConjuncts(List<Expression> conjuncts) {
        return switch (conjuncts.size()) {
            case 0 -> Expression.TRUE;
            case 1 -> conjuncts.getFirst();
            default -> new Call(ScalarFunction.AND, List.copyOf(conjuncts), ColumnType.BOOLEAN);
        };
    }

    /** Returns the indexes of the columns that {@code expression} reads. */
    public static BitSet collectColumns(Expression expression) {
        BitSet columnIndexes = new BitSet();
        collectColumns(expression, columnIndexes);
        return columnIndexes;
    }

    public static void collectColumns(Expression expression, BitSet columnIndexes) {
        visitColumns(expression, column -> columnIndexes.set(column.index()));
    }

    public static void visitColumns(Expression expression, Consumer<ColumnReference> visitor) {
        if (expression instanceof ColumnReference column) {
            visitor.accept(column);
        } else if (expression instanceof Call call) {
            for (Expression argument : call.arguments()) {
                visitColumns(argument, visitor);
            }
        }
    }

    public static Expression replaceColumns(
            Expression expression, Function<ColumnReference, ? extends Expression> replacer) {
        return switch (expression) {
            case ColumnReference column -> replacer.apply(column);
            case Constant constant -> constant;
            case Call call -> {
                List<Expression> arguments = new ArrayList<>(call.arguments().size());
                for (Expression argument : call.arguments()) {
                    arguments.add(replaceColumns(argument, replacer));
                }
                yield new Call(call.function(), arguments, call.type());
            }
        };
    }

    /** Returns the number of nodes, counting a repeated subexpression each time. */
    public static int countNodes(Expression expression) {
        int nodeCount = 1;
        if (expression instanceof Call call) {
            for (Expression argument : call.arguments()) {
                nodeCount += countNodes(argument);
            }
        }
        return nodeCount;
    }

    /** Like {@link #countNodes}, with each 64 characters of a constant as a further node, so that it follows the encoded size. */
    public static long measureSize(Expression expression) {
        return switch (expression) {
            case Constant constant
            when constant.value() instanceof String text -> 1L + text.length() / CHARACTERS_PER_NODE;
            case Call call -> {
                long size = 1;
                for (Expression argument : call.arguments()) {
                    size += measureSize(argument);
                }
                yield size;
            }
            default -> 1;
        };
    }

    /** Returns false only if no row can make {@code expression} raise an error. */
    public static boolean canFail(Expression expression) {
        if (!(expression instanceof Call call) || catchesErrors(call)) {
            return false;
        }
        List<Expression> arguments = call.arguments();
        for (Expression argument : arguments) {
            if (canFail(argument)) {
                return true;
            }
        }
        return switch (call.function()) {
            case AND, OR, NOT, CASE, COALESCE, IS_NULL, IS_NOT_DISTINCT, GREATEST, LEAST, IN, COMPARE, ROW_KEY -> false;
            case UPPER, LOWER, LENGTH, LEFT, RIGHT, POSITION, STARTS_WITH, ENDS_WITH, LTRIM, RTRIM, EXTRACT -> false;
            case DOUBLE_TO_BITS, BITS_TO_DOUBLE -> false;
            case LIKE ->
                !(arguments.getLast() instanceof Constant escape
                        && "".equals(escape.value())
                        && arguments.get(1) instanceof Constant pattern
                        && pattern.value() instanceof String text
                        && LikePattern.isWithinLimit(text));
            case CAST -> !Casts.isTotal(arguments.getFirst().type(), call.type());
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER -> canArithmeticFail(call);
            default -> !call.function().isComparison();
        };
    }

    public static boolean catchesErrors(Call call) {
        return call.function() == ScalarFunction.TRY || call.function() == ScalarFunction.ERROR_OF;
    }

    private static boolean canArithmeticFail(Call call) {
        ColumnType type = call.type();
        if (type.kind() == TypeKind.DOUBLE) {
            return false;
        }
        if (call.function() == ScalarFunction.DIVIDE || call.function() == ScalarFunction.REMAINDER) {
            return !(call.arguments().getLast() instanceof Constant constant
                    && constant.value() instanceof Long divisor
                    && divisor > 0);
        }
        ColumnType left = call.arguments().getFirst().type();
        ColumnType right = call.arguments().getLast().type();
        boolean isProduct = call.function() == ScalarFunction.MULTIPLY;
        int scale = isProduct ? left.scale() + right.scale() : Math.max(left.scale(), right.scale());
        int integerDigits = isProduct
                ? Casts.countIntegerDigits(left) + Casts.countIntegerDigits(right)
                : Math.max(Casts.countIntegerDigits(left), Casts.countIntegerDigits(right)) + 1;
        return type.kind() != TypeKind.DECIMAL
                || type.scale() < scale
                || Casts.countIntegerDigits(type) < integerDigits;
    }
}
