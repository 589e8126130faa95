package io.mergepool.sql.plan;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.format.ColumnType;
import io.mergepool.sql.parse.SyntaxLimits;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.calcite.config.CalciteConnectionConfig;
import org.apache.calcite.config.CalciteConnectionConfigImpl;
import org.apache.calcite.config.NullCollation;
import org.apache.calcite.jdbc.CalciteSchema;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeImpl;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexDynamicParam;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.schema.impl.AbstractSchema;
import org.apache.calcite.sql.SqlBasicFunction;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSyntax;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.util.ChainedSqlOperatorTable;
import org.apache.calcite.sql.util.SqlOperatorTables;
import org.apache.calcite.sql.validate.SqlConformance;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.apache.calcite.sql.validate.SqlDelegatingConformance;
import org.apache.calcite.sql.validate.SqlNameMatcher;
import org.apache.calcite.sql.validate.SqlNameMatchers;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.implicit.TypeCoercionImpl;
import org.apache.calcite.sql2rel.SqlRexConvertlet;
import org.apache.calcite.sql2rel.SqlToRelConverter;
import org.apache.calcite.sql2rel.StandardConvertletTable;
import org.jspecify.annotations.Nullable;

/**
 * Validates a query and converts it to relational algebra with Calcite, for one statement. Calcite neither simplifies
 * nor evaluates anything: its rules for NaN, string order and timestamps differ from ours.
 */
final class QueryAnalyzer {
    static final SqlConformance CONFORMANCE = new SqlDelegatingConformance(SqlConformanceEnum.LENIENT) {
        @Override
        public boolean isLiberal() {
            return false;
        }
    };

    private static final int MAX_SELECT_COUNT = 1000;
    private static final Set<String> SAME_TYPE_FUNCTIONS = Set.of("COALESCE", "GREATEST", "LEAST");
    private static final Set<String> CLOCK_FUNCTIONS = Set.of("CURRENT_TIMESTAMP", "CURRENT_DATE", "LOCALTIMESTAMP");
    private static final CalciteConnectionConfig CONNECTION_CONFIGURATION =
            new CalciteConnectionConfigImpl(new Properties());
    private static final SqlOperatorTable OPERATORS = createOperatorTable();

    private static final SqlValidator.Config VALIDATOR_CONFIGURATION = SqlValidator.Config.DEFAULT
            .withConformance(CONFORMANCE)
            .withIdentifierExpansion(true)
            .withDefaultNullCollation(NullCollation.LAST)
            .withTypeCoercionFactory(ComparisonCoercion::new);

    private static final SqlToRelConverter.Config CONVERTER_CONFIGURATION = SqlToRelConverter.config()
            .withExpand(false)
            .withRemoveSortInSubQuery(false)
            .withInSubQueryThreshold(Integer.MAX_VALUE)
            .withRelBuilderConfigTransform(configuration -> configuration
                    .withSimplify(false)
                    .withSimplifyValues(false)
                    .withBloat(-1)
                    .withPruneInputOfAggregate(false)
                    .withAggregateUnique(true)
                    .withPushJoinCondition(false));

    private final TenantSchema schema;
    private final Map<Integer, ColumnType> parameterTypes;

    /** @param parameterTypes receives the inferred type of each parameter, by index */
    QueryAnalyzer(TenantSchema schema, Map<Integer, ColumnType> parameterTypes) {
        this.schema = schema;
        this.parameterTypes = parameterTypes;
    }

    RelRoot analyzeQuery(SqlNode query) {
        SyntaxLimits.checkTree(query);
        RelDataTypeFactory typeFactory = TypeSystem.createTypeFactory();
        CalciteCatalogReader catalogReader = createCatalogReader(typeFactory);
        SqlValidator validator = new ParameterValidator(catalogReader, typeFactory);
        SqlNode validatedQuery = validator.validate(new SyntaxRewriter().rewriteNode(query));
        RelOptCluster cluster =
                RelOptCluster.create(new HepPlanner(HepProgram.builder().build()), new RexBuilder(typeFactory));
        SqlToRelConverter converter =
                new SqlToRelConverter(
                        null,
                        validator,
                        catalogReader,
                        cluster,
                        QueryAnalyzer::findConvertlet,
                        CONVERTER_CONFIGURATION) {
                    private int selectCount;

                    @Override
                    public RelNode convertSelect(SqlSelect select, boolean isTop) {
                        // A WITH query is converted again at each reference to it.
                        if (++selectCount > MAX_SELECT_COUNT) {
                            throw createInvalidArgument(
                                    "The statement expands to more than the limit of %d SELECT clauses"
                                            .formatted(MAX_SELECT_COUNT));
                        }
                        return super.convertSelect(select, isTop);
                    }

                    @Override
                    public RexDynamicParam convertDynamicParam(SqlDynamicParam node) {
                        RexDynamicParam parameter = super.convertDynamicParam(node);
                        parameterTypes.put(parameter.getIndex(), TypeSystem.toColumnType(parameter.getType()));
                        return parameter;
                    }
                };
        return converter.convertQuery(validatedQuery, false, true);
    }

    private CalciteCatalogReader createCatalogReader(RelDataTypeFactory typeFactory) {
        CalciteSchema root = CalciteSchema.createRootSchema(false, false);
        root.add(TenantSchema.CATALOG_NAME, new AbstractSchema()).add(TenantSchema.SCHEMA_NAME, schema);
        for (String alias : List.of("TEXT", "STRING")) {
            root.add(alias, RelDataTypeImpl.proto(SqlTypeName.VARCHAR, true));
        }
        List<List<String>> searchPaths = List.of(
                List.of(TenantSchema.CATALOG_NAME, TenantSchema.SCHEMA_NAME),
                List.of(TenantSchema.CATALOG_NAME),
                List.of());
        return new CalciteCatalogReader(
                root, SqlNameMatchers.withCaseSensitive(false), searchPaths, typeFactory, CONNECTION_CONFIGURATION) {};
    }

    private static SqlOperatorTable createOperatorTable() {
        SqlOperatorTable addedOperators = SqlOperatorTables.of(
                SqlLibraryOperators.INFIX_CAST,
                SqlLibraryOperators.LENGTH,
                SqlLibraryOperators.LTRIM,
                SqlLibraryOperators.RTRIM,
                SqlLibraryOperators.ILIKE,
                SqlLibraryOperators.NOT_ILIKE,
                SqlLibraryOperators.STARTS_WITH,
                SqlLibraryOperators.ENDS_WITH,
                SqlLibraryOperators.CONCAT_FUNCTION_WITH_NULL,
                SqlLibraryOperators.IFNULL,
                SqlLibraryOperators.BOOL_AND,
                SqlLibraryOperators.BOOL_OR,
                SqlBasicFunction.create(
                        "ROUND", TypeSystem::deriveRoundType, OperandTypes.NUMERIC.or(OperandTypes.NUMERIC_INTEGER)),
                SqlBasicFunction.create("NOW", ReturnTypes.TIMESTAMP, OperandTypes.NILADIC),
                SqlBasicFunction.create(
                        "SUBSTR", ReturnTypes.VARCHAR_NULLABLE, OperandTypes.STRING_INTEGER_OPTIONAL_INTEGER),
                SqlBasicFunction.create("GREATEST", ReturnTypes.LEAST_RESTRICTIVE, OperandTypes.SAME_VARIADIC),
                SqlBasicFunction.create("LEAST", ReturnTypes.LEAST_RESTRICTIVE, OperandTypes.SAME_VARIADIC));
        return new ChainedSqlOperatorTable(List.of(SqlStdOperatorTable.instance(), addedOperators)) {
            @Override
            public void lookupOperatorOverloads(
                    SqlIdentifier name,
                    @Nullable SqlFunctionCategory category,
                    SqlSyntax syntax,
                    List<SqlOperator> operators,
                    SqlNameMatcher nameMatcher) {
                super.lookupOperatorOverloads(name, category, syntax, operators, nameMatcher);

                operators.remove(SqlStdOperatorTable.ROUND);
                // Without the session functions, such as USER, their names are free for columns.
                operators.removeIf(operator ->
                        operator.getSyntax() == SqlSyntax.FUNCTION_ID && !CLOCK_FUNCTIONS.contains(operator.getName()));
            }
        };
    }

    /** Converts comparisons and arithmetic without casting their operands, which could round them or hide a column. */
    private static @Nullable SqlRexConvertlet findConvertlet(SqlCall call) {
        SqlRexConvertlet standardConvertlet = StandardConvertletTable.INSTANCE.get(call);
        boolean isComparison = call.isA(SqlKind.BINARY_COMPARISON);
        if (standardConvertlet == null
                || call.operandCount() != 2
                || !(isComparison || call.isA(SqlKind.BINARY_ARITHMETIC))) {
            return standardConvertlet;
        }
        return (context, _) -> {
            if (!isComparison
                    && !call.getOperandList().stream()
                            .allMatch(operand ->
                                    SqlTypeUtil.isNumeric(context.getValidator().getValidatedNodeType(operand)))) {
                return standardConvertlet.convertCall(context, call);
            }
            List<RexNode> operands = call.getOperandList().stream()
                    .map(context::convertExpression)
                    .toList();
            return context.getRexBuilder()
                    .makeCall(context.getValidator().getValidatedNodeType(call), call.getOperator(), operands);
        };
    }

    /** Gives a parameter in arithmetic or COALESCE another operand's type, which Calcite does only in some positions. */
    private static final class ParameterValidator extends SqlValidatorImpl {
        ParameterValidator(CalciteCatalogReader catalogReader, RelDataTypeFactory typeFactory) {
            super(OPERATORS, catalogReader, typeFactory, VALIDATOR_CONFIGURATION);
        }

        @Override
        protected void inferUnknownTypes(RelDataType inferredType, SqlValidatorScope scope, SqlNode node) {
            if (node instanceof SqlCall call
                    && SAME_TYPE_FUNCTIONS.contains(call.getOperator().getName())) {
                RelDataType type = deriveType(scope, call);
                call.getOperandList().forEach(operand -> inferUnknownTypes(type, scope, operand));
            } else {
                super.inferUnknownTypes(inferredType, scope, node);
            }
        }

        @Override
        public RelDataType deriveType(SqlValidatorScope scope, SqlNode node) {
            if (node instanceof SqlCall call
                    && (call.isA(SqlKind.BINARY_ARITHMETIC)
                            || SAME_TYPE_FUNCTIONS.contains(call.getOperator().getName()))) {
                Map<Boolean, List<SqlNode>> operands = call.getOperandList().stream()
                        .collect(Collectors.partitioningBy(SqlDynamicParam.class::isInstance));
                List<SqlNode> others = operands.getOrDefault(false, List.of());
                for (SqlNode parameter : operands.getOrDefault(true, List.of())) {
                    RelDataType type = others.isEmpty() ? getUnknownType() : deriveType(scope, others.getFirst());
                    if (SqlTypeUtil.isNumeric(type) || (!others.isEmpty() && !call.isA(SqlKind.BINARY_ARITHMETIC))) {
                        setValidatedNodeType(parameter, getTypeFactory().createTypeWithNullability(type, true));
                    }
                }
            }
            return super.deriveType(scope, node);
        }
    }

    /** Leaves exact numbers and strings as they are in a comparison: they compare correctly without a common type. */
    private static final class ComparisonCoercion extends TypeCoercionImpl {
        ComparisonCoercion(RelDataTypeFactory typeFactory, SqlValidator validator) {
            super(typeFactory, validator);
        }

        @Override
        public @Nullable RelDataType commonTypeForBinaryComparison(
                @Nullable RelDataType left, @Nullable RelDataType right) {
            boolean isComparable = left != null
                    && right != null
                    && ((SqlTypeUtil.isExactNumeric(left) && SqlTypeUtil.isExactNumeric(right))
                            || (SqlTypeUtil.isCharacter(left) && SqlTypeUtil.isCharacter(right)));
            return isComparable ? null : super.commonTypeForBinaryComparison(left, right);
        }
    }
}
