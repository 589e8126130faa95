package io.mergepool.query.expression;

import io.mergepool.format.ColumnType;
import io.mergepool.protocol.ExpressionMessage;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.ColumnReference;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.value.SqlValues;
import java.util.ArrayList;
import java.util.List;

/** Converts expressions to and from their protobuf form. */
public final class ExpressionCodec {
    private ExpressionCodec() {}

    public static ExpressionMessage toMessage(Expression expression) {
        ExpressionMessage.Builder message = ExpressionMessage.newBuilder();
        appendNodes(expression, message);
        return message.build();
    }

    private static void appendNodes(Expression expression, ExpressionMessage.Builder message) {
        ColumnType type = expression.type();
        ExpressionMessage.Node.Builder node = ExpressionMessage.Node.newBuilder()
                .setKind(type.kind())
                .setPrecision(type.precision())
                .setScale(type.scale());
        switch (expression) {
            case ColumnReference column -> node.setColumnIndex(column.index());
            case Constant constant -> node.setConstant(SqlValues.toValueMessage(constant.value()));
            case Call call -> {
                call.arguments().forEach(argument -> appendNodes(argument, message));
                node.setFunctionName(call.function().name())
                        .setArgumentCount(call.arguments().size());
            }
        }
        message.addNodes(node);
    }

    public static Expression fromMessage(ExpressionMessage message) {
        List<Expression> stack = new ArrayList<>();
        for (ExpressionMessage.Node node : message.getNodesList()) {
            ColumnType type = new ColumnType(node.getKind(), node.getPrecision(), node.getScale());
            List<Expression> arguments = stack.subList(stack.size() - node.getArgumentCount(), stack.size());
            Expression expression = switch (node.getContentCase()) {
                case COLUMN_INDEX -> new ColumnReference(node.getColumnIndex(), type);
                case CONSTANT -> new Constant(SqlValues.fromMessage(node.getConstant()), type);
                case FUNCTION_NAME ->
                    new Call(ScalarFunction.valueOf(node.getFunctionName()), List.copyOf(arguments), type);
                case CONTENT_NOT_SET -> throw new IllegalArgumentException("An expression node has no content");
            };
            arguments.clear();
            stack.add(expression);
        }
        return stack.getLast();
    }
}
