package io.mergepool.jdbc;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import java.sql.Wrapper;
import org.jspecify.annotations.Nullable;

/** Implements one JDBC interface. It never exposes an object of the Arrow driver, and throws only SQLException. */
abstract class ProxyHandler<T extends Wrapper> implements InvocationHandler {
    private static final Object[] NO_ARGUMENTS = {};

    private final T proxy;

    ProxyHandler(Class<? extends T> type) {
        proxy = type.cast(Proxy.newProxyInstance(ProxyHandler.class.getClassLoader(), new Class<?>[] {type}, this));
    }

    final T getProxy() {
        return proxy;
    }

    final Object invokeDefaultMethod(Method method, Object[] arguments) throws SQLException {
        try {
            return InvocationHandler.invokeDefault(proxy, method, arguments);
        } catch (Throwable error) {
            throw SqlExceptions.translateError(error);
        }
    }

    abstract @Nullable Object handleCall(Method method, Object[] arguments) throws Exception;

    @Override
    @SuppressWarnings("ReferenceEquality")
    public final @Nullable Object invoke(Object target, Method method, Object @Nullable [] nullableArguments)
            throws SQLException {
        Object[] arguments = nullableArguments == null ? NO_ARGUMENTS : nullableArguments;
        try {
            return switch (method.getName()) {
                case "equals" -> target == arguments[0];
                case "hashCode" -> hashCode();
                case "toString" -> getClass().getName();
                case "isWrapperFor" -> ((Class<?>) arguments[0]).isInstance(target);
                case "unwrap" -> ((Class<?>) arguments[0]).cast(target);
                default -> handleCall(method, arguments);
            };
        } catch (InvocationTargetException error) {
            throw SqlExceptions.translateError(error.getTargetException());
        } catch (Exception error) {
            throw SqlExceptions.translateError(error);
        }
    }
}
