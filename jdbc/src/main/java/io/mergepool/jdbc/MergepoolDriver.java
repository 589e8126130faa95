package io.mergepool.jdbc;

import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.DriverPropertyInfo;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicReference;
import java.util.logging.Logger;
import org.apache.arrow.driver.jdbc.ArrowFlightJdbcDriver;
import org.jspecify.annotations.Nullable;

/**
 * The driver for {@code jdbc:mergepool://HOST:PORT}. It takes the properties of the Arrow Flight SQL driver, uses that
 * driver's transport and metadata, and replaces every call in which that one can silently change a value.
 */
public final class MergepoolDriver implements Driver {
    static final int MAJOR_VERSION = 0;
    static final int MINOR_VERSION = 5;
    private static final String URL_PREFIX = "jdbc:mergepool:";

    private final Driver arrowDriver = new ArrowFlightJdbcDriver();

    static {
        try {
            DriverManager.registerDriver(new MergepoolDriver());
        } catch (SQLException error) {
            throw new ExceptionInInitializerError(error);
        }
    }

    @Override
    public @Nullable Connection connect(String url, @Nullable Properties properties) throws SQLException {
        if (!acceptsURL(url)) {
            return null;
        }
        Properties arrowProperties = new Properties();
        if (properties != null) {
            // putAll omits the defaults of a Properties object.
            properties.stringPropertyNames().forEach(name -> arrowProperties.put(name, properties.getProperty(name)));
            arrowProperties.putAll(properties);
        }
        // The Arrow driver sends properties that it does not know as headers.
        arrowProperties.put(TaggedValues.ENCODING_HEADER, TaggedValues.ENCODING_NAME);
        arrowProperties.put("mergepool-schema-source", "stream");
        AtomicReference<@Nullable ArrowConnection> openedConnection = new AtomicReference<>();
        try {
            return new Execution().runWithTimeout(DriverManager.getLoginTimeout(), () -> {
                ArrowConnection connection = new ArrowConnection(arrowDriver.connect(toArrowUrl(url), arrowProperties));
                openedConnection.set(connection);
                ArrowInternals.useCachedThreadPool(connection.getConnection());
                return new ConnectionHandler(connection, url.replaceFirst("[?;].*", "")).getProxy();
            });
        } catch (SQLException error) {
            // The timeout may expire just after the handshake.
            Optional.ofNullable(openedConnection.get()).ifPresent(ArrowConnection::close);
            throw error;
        }
    }

    private static String toArrowUrl(String url) {
        return "jdbc:arrow-flight-sql:" + url.substring(URL_PREFIX.length());
    }

    @Override
    public boolean acceptsURL(@Nullable String url) throws SQLException {
        if (url == null) {
            throw new SQLException("The url is null", "08001");
        }
        return url.startsWith(URL_PREFIX);
    }

    @Override
    public DriverPropertyInfo[] getPropertyInfo(String url, Properties properties) throws SQLException {
        return arrowDriver.getPropertyInfo(toArrowUrl(url), properties);
    }

    @Override
    public int getMajorVersion() {
        return MAJOR_VERSION;
    }

    @Override
    public int getMinorVersion() {
        return MINOR_VERSION;
    }

    @Override
    public boolean jdbcCompliant() {
        return false;
    }

    @Override
    public Logger getParentLogger() throws SQLFeatureNotSupportedException {
        return arrowDriver.getParentLogger();
    }
}
