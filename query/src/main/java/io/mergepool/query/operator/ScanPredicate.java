package io.mergepool.query.operator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.Values;
import io.mergepool.protocol.ColumnFilter;
import io.mergepool.protocol.KeyRange;
import io.mergepool.protocol.ScanRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The WHERE clause of a scan. How much of it the shards can evaluate depends on the parameter values, so it is divided
 * into keys, column filters and a residual at each execution.
 */
public final class ScanPredicate {
    private final TableSchema schema;
    private final KeyCodec keyCodec;
    private final List<Conjunct> keyConjuncts = new ArrayList<>();
    private final List<Conjunct> otherConjuncts = new ArrayList<>();
    private final List<Integer> columnIndexes;
    private final Set<Integer> constantColumns = new HashSet<>();

    /** One term of the WHERE clause, as an expression and, if it has that form, as a condition. */
    public record Conjunct(Expression expression, @Nullable Condition condition) {}

    /**
     * The predicate for one execution.
     *
     * @param request holds the keys, key ranges and filters
     * @param residual what the rows that the shards return must still satisfy, or null if there is nothing
     * @param isEmpty whether no row can match; {@code request} is then meaningless
     */
    public record Binding(
            ScanRequest.Builder request, @Nullable Expression residual, boolean isEmpty) {}

    /** Creates the predicate from {@code conjuncts}, which read the columns {@code columnIndexes}. */
    public ScanPredicate(TableSchema schema, List<Conjunct> conjuncts, List<Integer> columnIndexes) {
        this.schema = schema;
        this.keyCodec = new KeyCodec(schema);
        this.columnIndexes = columnIndexes;
        for (Conjunct conjunct : conjuncts) {
            Condition condition = conjunct.condition();
            boolean isOnKey = condition != null && KeySelection.isKeyCondition(condition, schema);
            (isOnKey ? keyConjuncts : otherConjuncts).add(conjunct);
            if (condition instanceof Condition.Compare compare && compare.comparison() == Comparison.EQUAL) {
                constantColumns.add(compare.columnIndex());
            }
        }
    }

    List<Integer> getColumnIndexes() {
        return columnIndexes;
    }

    /** Returns whether all matching rows have the same value in a column. */
    public boolean isColumnConstant(int columnIndex) {
        return constantColumns.contains(columnIndex);
    }

    /** Returns the whole predicate, for a row that has every column. */
    public Expression toExpression() {
        return Expression.createConnective(
                Stream.concat(keyConjuncts.stream(), otherConjuncts.stream())
                        .map(Conjunct::expression)
                        .toList(),
                false);
    }

    public Binding bindParameters(QueryContext context) {
        ScanRequest.Builder request = ScanRequest.newBuilder();
        KeySelection keys = new KeySelection(schema, keyCodec, context);
        for (Conjunct conjunct : keyConjuncts) {
            keys.addCondition(requireNonNull(conjunct.condition()));
        }
        List<Conjunct> remaining = new ArrayList<>(keys.applyTo(request) ? List.of() : keyConjuncts);
        remaining.addAll(otherConjuncts);
        boolean isEmpty = keys.isEmpty();
        List<Expression> residual = new ArrayList<>();
        for (Conjunct conjunct : remaining) {
            Condition condition = conjunct.condition();
            if (condition != null && isColumnFilter(condition)) {
                isEmpty |= !addFilters(condition, request, context);
            } else {
                residual.add(conjunct.expression());
            }
        }
        return new Binding(
                request, isEmpty || residual.isEmpty() ? null : Expression.createConnective(residual, false), isEmpty);
    }

    /** Returns a request that selects at least the rows of each of {@code requests}, which are not empty. */
    public static ScanRequest.Builder uniteRequests(List<ScanRequest> requests) {
        if (requests.size() == 1) {
            return requests.getFirst().toBuilder();
        }
        SortedSet<ByteString> keys = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
        List<KeyRange> ranges = new ArrayList<>();
        for (ScanRequest request : requests) {
            keys.addAll(request.getKeysList());
            ranges.addAll(request.getKeyRangesList());
            if (request.getKeysCount() + request.getKeyRangesCount() == 0) {
                return ScanRequest.newBuilder();
            }
        }
        if (ranges.isEmpty()) {
            return ScanRequest.newBuilder().addAllKeys(keys);
        }
        for (ByteString key : keys) {
            ByteString end = ByteString.copyFrom(KeyCodec.getPrefixSuccessor(key.toByteArray()));
            ranges.add(KeyRange.newBuilder().setStart(key).setEnd(end).build());
        }
        return ScanRequest.newBuilder().addAllKeyRanges(KeySelection.mergeRanges(ranges));
    }

    private static boolean isColumnFilter(Condition condition) {
        return switch (condition) {
            case Condition.Compare _, Condition.NullCheck _ -> true;
            case Condition.And and -> and.operands().stream().allMatch(ScanPredicate::isColumnFilter);
            case Condition.Or or ->
                or.operands().getFirst() instanceof Condition.Compare first
                        && or.operands().stream()
                                .allMatch(operand -> operand instanceof Condition.Compare compare
                                        && compare.comparison() == Comparison.EQUAL
                                        && compare.columnIndex() == first.columnIndex());
        };
    }

    /** Returns false if no row satisfies {@code condition}. */
    private boolean addFilters(Condition condition, ScanRequest.Builder request, QueryContext context) {
        return switch (condition) {
            case Condition.NullCheck check -> {
                request.addFilters(ColumnFilter.newBuilder()
                        .setColumnIndex(check.columnIndex())
                        .setOperator(
                                check.isNull() ? ColumnFilter.Operator.IS_NULL : ColumnFilter.Operator.IS_NOT_NULL));
                yield true;
            }
            case Condition.Compare _ -> addComparisonFilter(List.of(condition), request, context);
            case Condition.Or or -> addComparisonFilter(or.operands(), request, context);
            case Condition.And and ->
                and.operands().stream().allMatch(operand -> addFilters(operand, request, context));
        };
    }

    /** {@code alternatives} is one comparison, or several equalities on one column. */
    private boolean addComparisonFilter(
            List<Condition> alternatives, ScanRequest.Builder request, QueryContext context) {
        ColumnFilter.Builder filter = ColumnFilter.newBuilder();
        for (Condition alternative : alternatives) {
            Condition.Compare compare = (Condition.Compare) alternative;
            ColumnType type = schema.columns().get(compare.columnIndex()).type();
            ColumnBound bound = ColumnBound.create(
                    type, compare.comparison(), compare.value().evaluate(Expression.EMPTY_ROW, context));
            if (bound != null) {
                filter.setColumnIndex(compare.columnIndex())
                        .setOperator(toFilterOperator(bound.comparison()))
                        .addValues(Values.toScalar(type, bound.value()));
            }
        }
        request.addFilters(filter);
        return filter.getValuesCount() > 0;
    }

    private static ColumnFilter.Operator toFilterOperator(Comparison comparison) {
        return switch (comparison) {
            case EQUAL -> ColumnFilter.Operator.IN;
            case NOT_EQUAL -> ColumnFilter.Operator.NOT_IN;
            case LESS -> ColumnFilter.Operator.LESS;
            case LESS_OR_EQUAL -> ColumnFilter.Operator.LESS_OR_EQUAL;
            case GREATER -> ColumnFilter.Operator.GREATER;
            case GREATER_OR_EQUAL -> ColumnFilter.Operator.GREATER_OR_EQUAL;
        };
    }
}
