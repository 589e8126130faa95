package io.mergepool.sql.relation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.mergepool.format.ColumnType;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ScalarFunction;
import io.mergepool.query.expression.TimeField;
import io.mergepool.query.value.Casts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Hands out the identifiers of one statement's columns and shared subplans. */
public final class ColumnAllocator {
    /** A larger relation is shared instead of copied, because nested copies would grow exponentially. */
    private static final int MAX_COPIED_NODE_COUNT = 64;

    private final IntConsumer operatorCounter;
    private final Map<ColumnReference, TimeFrame> framesByColumn = new HashMap<>();
    private int columnCount;
    private int sharedCount;

    /** @param operatorCounter receives the {@link Relations#countOperators} of each shared subplan */
    public ColumnAllocator(IntConsumer operatorCounter) {
        this.operatorCounter = operatorCounter;
    }

    public ColumnReference createColumn(ColumnType type) {
        return new ColumnReference(columnCount++, type);
    }

    /** Returns a new column for values of {@code source}. */
    public ColumnReference createColumn(Expression source) {
        return createChoiceColumn(List.of(source));
    }

    /** Returns a new column for values of any of {@code sources}, which have the same type. */
    public ColumnReference createChoiceColumn(List<Expression> sources) {
        ColumnReference column = createColumn(sources.getFirst().type());
        if (Casts.isTemporal(column.type())) {
            findFrame(sources).ifPresent(frame -> framesByColumn.put(column, frame));
        }
        return column;
    }

    /** Returns a new column for each index of {@code rows}, which have the same types. */
    public List<ColumnReference> createUnionColumns(List<List<Expression>> rows) {
        return IntStream.range(0, rows.getFirst().size())
                .mapToObj(index -> createChoiceColumn(Lists.transform(rows, row -> row.get(index))))
                .toList();
    }

    /** Returns the frame of a value that is computed from the times among {@code sources}, unless all those are NULL. */
    public Optional<TimeFrame> findFrame(List<Expression> sources) {
        return sources.stream()
                .filter(source -> Casts.isTemporal(source.type()) && !Calls.isNull(source))
                .map(this::getFrame)
                .reduce(TimeFrame::combineFrames);
    }

    /** Returns the frame of a DATE or TIMESTAMP. The date of an instant is that in UTC. */
    public TimeFrame getFrame(Expression time) {
        boolean isDate = time.type().kind() == TypeKind.DATE;
        TimeFrame defaultFrame = isDate ? TimeFrame.LOCAL : TimeFrame.INSTANT;
        return switch (time) {
            case ColumnReference column -> framesByColumn.getOrDefault(column, defaultFrame);
            case Constant _ -> defaultFrame;
            case Call call when call.function() == ScalarFunction.TAG_TIME -> TimeFrame.readTag(call);
            case Call call -> {
                TimeFrame frame = findFrame(call.arguments()).orElse(defaultFrame);
                yield isDate
                                || (call.function() == ScalarFunction.DATE_TRUNC
                                        && isWholeDays(call.arguments().getLast()))
                        ? new TimeFrame(TimeFrame.Kind.LOCAL, frame.clientZone())
                        : frame;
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
        return Relations.isDeterministic(relation)
                        && Relations.listCopiedNodes(relation).size() <= MAX_COPIED_NODE_COUNT
                ? relation
                : createShared(relation, relation.getColumns());
    }

    public Relation.Shared createShared(Relation input, List<ColumnReference> columns) {
        operatorCounter.accept(Relations.countOperators(input));
        return new Relation.Shared(
                sharedCount++, input, columns.stream().distinct().toList());
    }
}
