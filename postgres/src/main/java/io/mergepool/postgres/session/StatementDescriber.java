package io.mergepool.postgres.session;

import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.frontend.statement.StatementCache;
import io.mergepool.postgres.wire.ResultField;
import io.mergepool.query.Session;
import io.mergepool.sql.bind.PostgresType;
import io.mergepool.sql.bind.StatementPlanner;
import io.mergepool.sql.parse.ParsedStatement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the types to announce for one SQL statement. A driver keeps a RowDescription for all later executions, so it must hold
 * the result for all values of the parameters.
 */
final class StatementDescriber {
    private static final Set<PostgresType> NUMBER_TYPES =
            EnumSet.of(PostgresType.INT4, PostgresType.INT8, PostgresType.FLOAT8, PostgresType.NUMERIC);

    private static final Set<PostgresType> TEXT_TYPES =
            EnumSet.of(PostgresType.TEXT, PostgresType.VARCHAR, PostgresType.BPCHAR, PostgresType.NAME);

    private static final Set<PostgresType> FRACTION_TYPES =
            EnumSet.of(PostgresType.FLOAT4, PostgresType.FLOAT8, PostgresType.NUMERIC);

    private final StatementCache statements;
    private final Session session;
    private final ParsedStatement statement;
    private final List<PostgresType> declaredTypes;

    /** @param declaredTypes may have more elements than the statement has parameters */
    StatementDescriber(StatementCache statements, Session session, String sql, List<PostgresType> declaredTypes) {
        this.statements = statements;
        this.session = session;
        this.statement = statements.parseStatement(session, sql);
        this.declaredTypes = declaredTypes;
    }

    /** Infers the type of each undeclared parameter that the statement uses. */
    CommandExecutor.Description describeStatement() {
        StatementPlanner.Description description = describeTypes(declaredTypes);
        List<PostgresType> types = new ArrayList<>(declaredTypes);
        for (int index = 0; index < statement.parameterCount(); index++) {
            if (types.get(index) == PostgresType.UNKNOWN) {
                types.set(index, getInferredType(description, index));
            }
        }
        return new CommandExecutor.Description(types, listFields(description, true));
    }

    /**
     * Returns the fields to announce for an execution whose plan has {@code plannedFields}. Where a result is NUMERIC for some
     * values, a plan has an integer for text such as '1', and a DOUBLE for a number such as NaN.
     */
    List<ResultField> describeExecution(List<ResultField> plannedFields) {
        if (!statement.hasOutputParameter()) {
            return plannedFields;
        }
        List<ResultField> fields = new ArrayList<>(Lists.transform(plannedFields, ResultField::removeModifier));
        if (fields.stream().anyMatch(this::mayBeNumeric)) {
            List<ResultField> describedFields = listFields(describeTypes(declaredTypes), false);
            for (int index = 0; index < Math.min(fields.size(), describedFields.size()); index++) {
                if (mayBeNumeric(fields.get(index))
                        && describedFields.get(index).type() == PostgresType.NUMERIC) {
                    fields.set(index, new ResultField(fields.get(index).name(), PostgresType.NUMERIC, -1));
                }
            }
        }
        return fields;
    }

    private boolean mayBeNumeric(ResultField field) {
        return switch (field.type()) {
            case INT4, INT8 -> declaredTypes.stream().anyMatch(TEXT_TYPES::contains);
            case FLOAT8 -> declaredTypes.stream().anyMatch(FRACTION_TYPES::contains);
            default -> false;
        };
    }

    /** @param infersUndeclared whether undeclared parameters get their inferred type, as those that are declared as text do */
    private List<ResultField> listFields(StatementPlanner.Description description, boolean infersUndeclared) {
        if (!statement.hasOutputParameter() || !statement.isQuery()) {
            return description.columns().stream().map(ResultField::fromColumn).toList();
        }
        List<PostgresType> types = new ArrayList<>(declaredTypes);
        for (int index = 0; index < statement.parameterCount(); index++) {
            PostgresType type = types.get(index);
            if ((TEXT_TYPES.contains(type) || (infersUndeclared && type == PostgresType.UNKNOWN))
                    && NUMBER_TYPES.contains(getInferredType(description, index))) {
                types.set(index, getInferredType(description, index));
            }
        }
        return (types.equals(declaredTypes) ? description : redescribe(types, description))
                .columns().stream()
                        .map(column -> ResultField.fromColumn(column).removeModifier())
                        .toList();
    }

    /** Returns {@code original} if one parameter is used both as a number and as text. */
    private StatementPlanner.Description redescribe(List<PostgresType> types, StatementPlanner.Description original) {
        try {
            return describeTypes(types);
        } catch (MergepoolException error) {
            if (error.getCode() != ErrorCode.INVALID_ARGUMENT) {
                throw error;
            }
            return original;
        }
    }

    private StatementPlanner.Description describeTypes(List<PostgresType> types) {
        @Nullable Object[] parameters = new Object[statement.parameterCount()];
        Arrays.setAll(parameters, index -> types.get(index).declareParameter(null));
        return statements.describeStatement(
                session, statement.sql(), Arrays.stream(parameters).allMatch(Objects::isNull) ? null : parameters);
    }

    private static PostgresType getInferredType(StatementPlanner.Description description, int index) {
        return PostgresType.fromColumnType(description.parameterTypes().get(index));
    }
}
