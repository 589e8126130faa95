package io.mergepool.sql.relation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.expression.TimeField;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/** Hands out the identifiers of one statement's columns and shared subplans. */
public final class ColumnAllocator {
    private final BitSet zonelessIds = new BitSet();
    private final Set<Constant> instants = Sets.newIdentityHashSet();
    private int columnCount;
    private int sharedCount;

    public ColumnReference createColumn(ColumnType type) {
        return new ColumnReference(columnCount++, type);
    }

    /** Returns a new column for values of {@code source}. */
    public ColumnReference createColumn(Expression source) {
        ColumnReference column = createColumn(source.type());
        zonelessIds.set(column.index(), isZoneless(source));
        return column;
    }

    /** Returns a new column for each index of {@code rows}, which have the same types. */
    public List<ColumnReference> createUnionColumns(List<List<Expression>> rows) {
        List<ColumnReference> columns = createColumns(rows.getFirst());
        for (int index = 0; index < columns.size(); index++) {
            ColumnReference column = columns.get(index);
            int columnIndex = index;
            zonelessIds.set(
                    column.index(),
                    column.type().kind() == TypeKind.TIMESTAMP
                            && rows.stream()
                                    .map(row -> row.get(columnIndex))
                                    .allMatch(time -> Calls.isNull(time) || isZoneless(time)));
        }
        return columns;
    }

    /** Records that {@code time} was written with a zone, so that it is an instant even if it is midnight in UTC. */
    public void recordInstant(Constant time) {
        instants.add(time);
    }

    public void forgetInstants() {
        instants.clear();
    }

    /** Returns whether {@code time} is a DATE, or a TIMESTAMP that is computed from whole days and so stands for no instant. */
    public boolean isZoneless(Expression time) {
        if (time.type().kind() != TypeKind.TIMESTAMP) {
            return time.type().kind() == TypeKind.DATE;
        }
        return switch (time) {
            case ColumnReference column -> zonelessIds.get(column.index());
            case Constant constant ->
                constant.value() instanceof Instant instant
                        && instant.equals(instant.truncatedTo(ChronoUnit.DAYS))
                        && !instants.contains(constant);
            case Call call
            when call.function() == ScalarFunction.DATE_TRUNC
                    && isWholeDays(call.arguments().getLast()) -> true;
            case Call call -> {
                List<Expression> sources = call.arguments().stream()
                        .filter(argument -> argument.type().kind() == TypeKind.DATE
                                || (argument.type().kind() == TypeKind.TIMESTAMP && !Calls.isNull(argument)))
                        .toList();
                boolean readsDate = sources.stream()
                        .anyMatch(source -> source.type().kind() == TypeKind.DATE || !(source instanceof Constant));
                yield (readsDate || Calls.isChoice(call.function()))
                        && sources.stream().allMatch(this::isZoneless);
            }
        };
    }

    private static boolean isWholeDays(Expression unitName) {
        TimeField unit = TimeField.valueOf((String) requireNonNull(Calls.evaluateConstant(unitName)));
        return unit.getMicroCount() % TimeField.MICROS_PER_DAY == 0;
    }

    /** Returns a new column with the type of each of {@code expressions}. */
    public List<ColumnReference> createColumns(List<? extends Expression> expressions) {
        return expressions.stream().map(expression -> createColumn(expression)).toList();
    }

    /** Returns a relation with the rows of {@code relation}, which are the same in each of its occurrences in a plan. */
    public Relation makeRepeatable(Relation relation) {
        return Relations.isDeterministic(relation) ? relation : createShared(relation, relation.getColumns());
    }

    public Relation.Shared createShared(Relation input, List<ColumnReference> columns) {
        return new Relation.Shared(
                sharedCount++, input, columns.stream().distinct().toList());
    }
}
