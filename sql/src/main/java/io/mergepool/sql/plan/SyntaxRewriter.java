package io.mergepool.sql.plan;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static io.mergepool.query.value.SqlErrors.createUnsupported;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Enums;
import io.mergepool.query.value.SqlErrors;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.sql.SqlBasicFunction;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites row comparisons, IN lists and BETWEEN into plain comparisons before validation. Each parameter then takes its
 * type from one column, no operand is cast to a common type, and key ranges have a single form to be recognized in.
 */
public final class SyntaxRewriter extends SqlShuttle {
    /** Calcite would truncate it. */
    private static final Pattern SUBMILLISECOND_FRACTION = Pattern.compile("\\.\\d{3}0*[1-9]");

    /** Calcite expands its own COALESCE into a CASE in which a parameter has no type. */
    static final SqlFunction UNEXPANDED_COALESCE =
            SqlBasicFunction.create("COALESCE", ReturnTypes.LEAST_RESTRICTIVE, OperandTypes.SAME_VARIADIC);

    /** Functions of text only, for whose parameters Calcite infers no type. */
    private static final Set<String> TEXT_FUNCTIONS = Set.of(
            "||",
            "CONCAT",
            "LOWER",
            "UPPER",
            "LENGTH",
            "CHAR_LENGTH",
            "POSITION",
            "REPLACE",
            "STARTS_WITH",
            "ENDS_WITH",
            "TRIM",
            "LTRIM",
            "RTRIM");

    /** Returns the operands of {@code call}; for a chain of AND or of OR, all its terms, without recursion. */
    public static List<SqlNode> flattenOperands(SqlCall call) {
        if (!isConnective(call)) {
            return call.getOperandList();
        }
        Deque<SqlNode> terms = new ArrayDeque<>();
        SqlNode head = call;
        while (head instanceof SqlCall link && link.getKind() == call.getKind()) {
            terms.addFirst(link.operand(1));
            head = link.operand(0);
        }
        terms.addFirst(head);
        return List.copyOf(terms);
    }

    private static boolean isConnective(SqlCall call) {
        return call.getKind() == SqlKind.AND || call.getKind() == SqlKind.OR;
    }

    SqlNode rewriteNode(SqlNode node) {
        return requireNonNull(node.accept(this));
    }

    @Override
    public @Nullable SqlNode visit(SqlLiteral literal) {
        if (literal.getValue() instanceof SqlIntervalLiteral.IntervalValue interval
                && SUBMILLISECOND_FRACTION
                        .matcher(interval.getIntervalLiteral())
                        .find()) {
            throw createUnsupported("An INTERVAL with a fraction of a millisecond");
        }
        return literal;
    }

    @Override
    public @Nullable SqlNode visit(SqlCall original) {
        SqlParserPos position = original.getParserPosition();
        if (isConnective(original)) {
            List<SqlNode> terms =
                    flattenOperands(original).stream().map(this::rewriteNode).toList();
            return joinTerms(original.getOperator(), terms, position);
        }
        if (original.getKind() == SqlKind.OVER) {
            throw createUnsupported("A window function (OVER)");
        }
        SqlCall call = (SqlCall) requireNonNull(super.visit(original));
        if (call.isA(SqlKind.BINARY_COMPARISON) && call.operandCount() == 2 && canCopy(call)) {
            return compareOperands(call.getOperator(), call.operand(0), call.operand(1), position);
        }
        if (call.isA(Set.of(SqlKind.IN, SqlKind.NOT_IN)) && call.operand(1) instanceof SqlNodeList list) {
            if (!canCopy(call.operand(0))) {
                List<SqlNode> rows = list.stream()
                        .map(value -> value.getKind() == SqlKind.ROW
                                ? value
                                : SqlStdOperatorTable.ROW.createCall(position, value))
                        .toList();
                return call.getOperator()
                        .createCall(position, call.operand(0), SqlStdOperatorTable.VALUES.createCall(position, rows));
            }
            boolean isIn = call.getKind() == SqlKind.IN;
            SqlOperator comparison = isIn ? SqlStdOperatorTable.EQUALS : SqlStdOperatorTable.NOT_EQUALS;
            List<SqlNode> terms = list.stream()
                    .map(value -> compareOperands(comparison, call.operand(0), value, position))
                    .toList();
            return joinTerms(isIn ? SqlStdOperatorTable.OR : SqlStdOperatorTable.AND, terms, position);
        }
        if (call.getOperator() instanceof SqlBetweenOperator between
                && between.flag == SqlBetweenOperator.Flag.ASYMMETRIC
                && canCopy(call.operand(0))) {
            SqlNode range = SqlStdOperatorTable.AND.createCall(
                    position,
                    compareOperands(
                            SqlStdOperatorTable.GREATER_THAN_OR_EQUAL, call.operand(0), call.operand(1), position),
                    compareOperands(
                            SqlStdOperatorTable.LESS_THAN_OR_EQUAL, call.operand(0), call.operand(2), position));
            return between.isNegated() ? SqlStdOperatorTable.NOT.createCall(position, range) : range;
        }
        if ((call.getOperator().isName("COALESCE", false) || call.getOperator().isName("IFNULL", false))
                && call.getOperandList().stream().anyMatch(SqlDynamicParam.class::isInstance)) {
            return UNEXPANDED_COALESCE.createCall(position, call.getOperandList());
        }
        if (call.isA(SqlKind.SET_QUERY)) {
            call.getOperandList().stream()
                    .filter(SqlSelect.class::isInstance)
                    .forEach(select -> renameRepeatedColumns(((SqlSelect) select).getSelectList()));
        }
        castParameters(call);
        if (call.getOperator().isName("DATE_TRUNC", false)
                && call.operandCount() == 2
                && call.operand(0) instanceof SqlCharStringLiteral unitName) {
            String name = unitName.getValueAs(String.class).toUpperCase(Locale.ROOT);
            TimeUnit unit = Enums.getIfPresent(TimeUnit.class, name)
                    .toJavaUtil()
                    .orElseThrow(() -> createUnsupported("Truncation to " + SqlErrors.quoteValue(name)));
            return SqlStdOperatorTable.FLOOR.createCall(
                    position, call.operand(1), new SqlIntervalQualifier(unit, null, position));
        }
        return call;
    }

    private static void castParameters(SqlCall call) {
        String name = call.getOperator().getName().toUpperCase(Locale.ROOT);
        boolean isSubstring = name.equals("SUBSTRING") || name.equals("SUBSTR");
        for (int index = 0; (isSubstring || TEXT_FUNCTIONS.contains(name)) && index < call.operandCount(); index++) {
            if (call.operand(index) instanceof SqlDynamicParam parameter) {
                SqlParserPos position = parameter.getParserPosition();
                SqlTypeName typeName = isSubstring && index > 0 ? SqlTypeName.INTEGER : SqlTypeName.VARCHAR;
                SqlDataTypeSpec type = new SqlDataTypeSpec(new SqlBasicTypeNameSpec(typeName, position), position);
                call.setOperand(index, SqlStdOperatorTable.CAST.createCall(position, parameter, type));
            }
        }
    }

    /** Calcite refers to the columns of a set operation by name, and so fails if two have the same name. */
    private static void renameRepeatedColumns(SqlNodeList selectList) {
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (int index = 0; index < selectList.size(); index++) {
            SqlNode item = selectList.get(index);
            String name = SqlValidatorUtil.alias(item);
            if (name != null && !name.isEmpty() && !names.add(name)) {
                selectList.set(index, SqlValidatorUtil.addAlias(SqlUtil.stripAs(item), name + "_" + (index + 1)));
            }
        }
    }

    /** Returns whether {@code node} may appear twice in the tree, which the validator does not allow for a subquery. */
    private static boolean canCopy(@Nullable SqlNode node) {
        return switch (node) {
            case SqlCall call ->
                !call.isA(SqlKind.QUERY) && call.getOperandList().stream().allMatch(SyntaxRewriter::canCopy);
            case SqlNodeList list -> list.stream().allMatch(SyntaxRewriter::canCopy);
            case null, default -> true;
        };
    }

    private static SqlNode compareOperands(SqlOperator comparison, SqlNode left, SqlNode right, SqlParserPos position) {
        if (left.getKind() != SqlKind.ROW || right.getKind() != SqlKind.ROW) {
            return comparison.createCall(position, left, right);
        }
        List<SqlNode> leftFields = ((SqlCall) left).getOperandList();
        List<SqlNode> rightFields = ((SqlCall) right).getOperandList();
        if (leftFields.size() != rightFields.size()) {
            throw createInvalidArgument("Cannot compare a row of %d values with a row of %d values"
                    .formatted(leftFields.size(), rightFields.size()));
        }
        int lastIndex = leftFields.size() - 1;
        SqlNode result = comparison.createCall(position, leftFields.get(lastIndex), rightFields.get(lastIndex));
        for (int index = lastIndex - 1; index >= 0; index--) {
            SqlNode[] pair = {leftFields.get(index), rightFields.get(index)};
            result = switch (comparison.getKind()) {
                case EQUALS, IS_NOT_DISTINCT_FROM ->
                    SqlStdOperatorTable.AND.createCall(position, comparison.createCall(position, pair), result);
                case NOT_EQUALS, IS_DISTINCT_FROM ->
                    SqlStdOperatorTable.OR.createCall(position, comparison.createCall(position, pair), result);
                default -> {
                    SqlOperator strictComparison =
                            comparison.getKind().belongsTo(Set.of(SqlKind.LESS_THAN, SqlKind.LESS_THAN_OR_EQUAL))
                                    ? SqlStdOperatorTable.LESS_THAN
                                    : SqlStdOperatorTable.GREATER_THAN;
                    yield SqlStdOperatorTable.OR.createCall(
                            position,
                            strictComparison.createCall(position, pair),
                            SqlStdOperatorTable.AND.createCall(
                                    position, SqlStdOperatorTable.EQUALS.createCall(position, pair), result));
                }
            };
        }
        return result;
    }

    /** Builds a balanced tree, whose depth is logarithmic in the number of terms. */
    private static SqlNode joinTerms(SqlOperator connective, List<SqlNode> terms, SqlParserPos position) {
        if (terms.size() == 1) {
            return terms.getFirst();
        }
        int middle = terms.size() / 2;
        return connective.createCall(
                position,
                joinTerms(connective, terms.subList(0, middle), position),
                joinTerms(connective, terms.subList(middle, terms.size()), position));
    }
}
