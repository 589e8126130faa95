package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.value.SqlErrors;
import io.mergepool.sql.parse.TableNames;
import io.mergepool.sql.parse.WindowSyntax;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The names that the expressions of one SELECT can use, and the aggregates and windows that they have used. */
final class Scope {
    final @Nullable Scope parent;
    final NamedQueries namedQueries;
    final Aggregation aggregation = new Aggregation();
    final Windows windows = new Windows();

    private final List<Field> fields;
    private final BitSet resolvedColumnIds = new BitSet();
    private Clause clause;
    private Map<String, WindowSyntax> windowsByName = Map.of();
    private List<String> outputNames = List.of();
    private List<Operand> outputs = List.of();

    /** @param needsQualifier whether USING has merged the column, so that its bare name means the merged one */
    record Field(@Nullable String tableName, String name, ColumnReference column, boolean needsQualifier) {
        boolean isSelectedBy(List<String> qualifier) {
            return qualifier.isEmpty()
                    ? !needsQualifier
                    : tableName != null && Identifiers.isSameName(qualifier.getLast(), tableName);
        }
    }

    enum Clause {
        ON,
        WHERE,
        GROUP_BY,
        VALUES,
        LIMIT,
        UPDATE,
        SET_OPERATION,
        HAVING,
        SELECT;

        boolean allowsAggregates() {
            return this == HAVING || this == SELECT;
        }

        String getName() {
            return this == SET_OPERATION ? "the ORDER BY of a set operation" : name().replace('_', ' ');
        }
    }

    Scope(@Nullable Scope parent, NamedQueries namedQueries, List<Field> fields, Clause clause) {
        this.parent = parent;
        this.namedQueries = namedQueries;
        this.fields = fields;
        this.clause = clause;
    }

    Clause getClause() {
        return clause;
    }

    void setClause(Clause newClause) {
        clause = newClause;
    }

    void setNamedWindows(Map<String, WindowSyntax> namedWindows) {
        windowsByName = namedWindows;
    }

    WindowSyntax requireWindow(String name) {
        WindowSyntax window = windowsByName.get(name);
        if (window == null) {
            throw createInvalidArgument("Window " + name + " is not defined");
        }
        return window;
    }

    /** Lets the clauses after the select list refer to its columns by name. */
    void setOutputs(List<String> names, List<Operand> operands) {
        outputNames = names;
        outputs = operands;
    }

    /** Returns the index of the output column {@code name}, or -1. */
    int findOutput(String name) {
        int foundIndex = -1;
        for (int index = 0; index < outputs.size(); index++) {
            if (Identifiers.isSameName(outputNames.get(index), name)) {
                if (foundIndex >= 0 && !outputs.get(foundIndex).equals(outputs.get(index))) {
                    throw createAmbiguityError(name);
                }
                foundIndex = index;
            }
        }
        return foundIndex;
    }

    /**
     * Resolves a name to a column of this query, then of the enclosing ones, then of the select list.
     *
     * @param isInAggregate if false, an output name wins over an input column that is not grouped
     */
    @Nullable
    Operand resolveName(List<String> parts, boolean isInAggregate) {
        Field field = null;
        for (Scope scope = this; scope != null && field == null; scope = scope.parent) {
            field = scope.findField(parts);
            if (field == null
                    && parts.size() > 1
                    && !scope.selectFields(parts.subList(0, parts.size() - 1)).isEmpty()) {
                return null;
            }
        }
        boolean prefersOutput =
                field == null || (!isInAggregate && aggregation.hidesColumn(field.column()) && fields.contains(field));
        int outputIndex = prefersOutput && parts.size() == 1 ? findOutput(parts.getFirst()) : -1;
        return outputIndex >= 0 ? outputs.get(outputIndex) : field == null ? null : Operand.of(field.column());
    }

    /** Returns whether a name that {@link #resolveName} has resolved to {@code value} is that of an output column, not of an input. */
    boolean isOutputName(List<String> parts, Expression value) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            Field field = findField(scope.fields, parts);
            if (field != null) {
                return !field.column().equals(value);
            }
        }
        return true;
    }

    @Nullable
    Field findField(List<String> parts) {
        Field field = findField(fields, parts);
        if (field != null) {
            resolvedColumnIds.set(field.column().index());
        }
        return field;
    }

    /** Returns whether a name in this query or in one of its subqueries has been resolved to {@code column} of this query. */
    boolean isResolved(ColumnReference column) {
        return resolvedColumnIds.get(column.index());
    }

    static @Nullable Field findField(List<Field> fields, List<String> parts) {
        List<String> qualifier = checkQualifier(parts.subList(0, parts.size() - 1));
        Field found = null;
        for (Field field : fields) {
            if (Identifiers.isSameName(field.name(), parts.getLast()) && field.isSelectedBy(qualifier)) {
                if (found != null) {
                    throw createAmbiguityError(String.join(".", parts));
                }
                found = field;
            }
        }
        return found;
    }

    /** Returns the fields for which {@code qualifier.*} stands in this query. */
    List<Field> selectFields(List<String> qualifier) {
        checkQualifier(qualifier);
        return fields.stream().filter(field -> field.isSelectedBy(qualifier)).toList();
    }

    /** Returns a field of this query whose column is in {@code columnIds}. */
    Optional<Field> findAnyField(BitSet columnIds) {
        return fields.stream()
                .filter(field -> columnIds.get(field.column().index()))
                .findFirst();
    }

    /** Returns the query that computes an aggregate of {@code columnIds}: the innermost that has one of them. */
    Scope findAggregateOwner(BitSet columnIds) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            if (scope.aggregation.computesAny(columnIds) || scope.windows.computesAny(columnIds)) {
                throw createInvalidArgument(
                        "The argument of an aggregate cannot contain an aggregate or window function");
            }
            if (scope.findAnyField(columnIds).isPresent()) {
                return scope;
            }
        }
        return this;
    }

    private static List<String> checkQualifier(List<String> qualifier) {
        if (TableNames.isSystemName(qualifier)) {
            return List.of(qualifier.getLast());
        }
        return qualifier.size() > 1 ? List.of(TableNames.getTableName(qualifier)) : qualifier;
    }

    private static MergepoolException createAmbiguityError(String name) {
        return createInvalidArgument("Column " + SqlErrors.quoteValue(name) + " is ambiguous");
    }
}
