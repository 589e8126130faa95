package io.mergepool.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** pg_catalog, information_schema, and the syntax with which PostgreSQL's clients read them. */
class SystemTableTest {
    @AutoClose
    private static SqlServerFixture server;

    @BeforeAll
    static void createTables() throws Exception {
        server = new SqlServerFixture();
        server.executeUpdate("CREATE TABLE orders (id BIGINT PRIMARY KEY, note VARCHAR, paid_at TIMESTAMP)");
        server.executeUpdate("CREATE TABLE pg_namespace (id INT PRIMARY KEY)");
        server.executeUpdate("INSERT INTO pg_namespace VALUES (7)");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            SELECT nspname, pg_catalog.pg_class.relname FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE pg_catalog.pg_table_is_visible(pg_class.oid) ORDER BY 2 => public|orders;public|pg_namespace
            SELECT * FROM pg_namespace => 7
            SELECT typname, oid, oid::regtype::text FROM pg_type WHERE oid = to_regtype('BIGINT') => int8|20|bigint
            SELECT to_regtype('hstore') IS NULL, to_regtype('int4'), current_schema(), current_database() => true|23|public|mergepool
            SELECT table_name, table_type FROM information_schema.tables WHERE table_name LIKE 'o%' => orders|BASE TABLE
            SELECT column_name, is_nullable, data_type FROM information_schema.columns WHERE table_name = 'orders' ORDER BY ordinal_position => id|NO|bigint;note|YES|text;paid_at|YES|timestamp with time zone
            SELECT 1 = ANY (ARRAY[2, 1]), 1 <> ALL (ARRAY[2, 1]), 3 > ALL (ARRAY[2, 1]), 0 > ANY (ARRAY[2, 1]), (1 = ANY (ARRAY[2, NULL])) IS NULL => true|false|true|false|true
            """)
    void returnsExpectedRows(String sql, String expectedRows) throws Exception {
        assertThat(server.queryText(sql)).isEqualTo(expectedRows);
    }

    @Test
    void refusesUnknownRelationAndChange() {
        assertThatThrownBy(() -> server.queryText("SELECT * FROM pg_catalog.orders"))
                .hasMessageContaining("has no relation");
        assertThatThrownBy(() -> server.executeUpdate("DELETE FROM pg_catalog.pg_namespace"))
                .hasMessageContaining("has no relation");
    }
}
