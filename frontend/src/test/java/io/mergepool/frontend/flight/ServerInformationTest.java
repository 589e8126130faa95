package io.mergepool.frontend.flight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.stream.Stream;
import org.apache.arrow.flight.sql.FlightSqlProducer;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetXdbcTypeInfo;
import org.apache.arrow.flight.sql.impl.FlightSql.XdbcDataType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;

final class ServerInformationTest {
    private static Tuple selectColumns(List<?> row, String... columnNames) {
        Schema schema = FlightSqlProducer.Schemas.GET_TYPE_INFO_SCHEMA;
        return tuple(Stream.of(columnNames)
                .map(name -> row.get(schema.getFields().indexOf(schema.findField(name))))
                .toArray());
    }

    @Test
    void describesTypesWithCodesOfFlightSql() {
        assertThat(ServerInformation.listTypes(CommandGetXdbcTypeInfo.getDefaultInstance()))
                .map(row -> selectColumns(
                        row, "type_name", "data_type", "sql_data_type", "datetime_subcode", "num_prec_radix"))
                .containsExactly(
                        tuple("BOOLEAN", -7, -7, null, null),
                        tuple("BIGINT", -5, -5, null, 10),
                        tuple("DECIMAL", 3, 3, null, 10),
                        tuple("INT", 4, 4, null, 10),
                        tuple("DOUBLE", 8, 8, null, 2),
                        tuple("VARCHAR", 12, 12, null, null),
                        tuple("DATE", 91, 9, 1, null),
                        tuple("TIMESTAMP", 93, 9, 3, null));
    }

    @Test
    void findsBooleanByCodeOfBit() {
        CommandGetXdbcTypeInfo request = CommandGetXdbcTypeInfo.newBuilder()
                .setDataType(XdbcDataType.XDBC_BIT_VALUE)
                .build();

        assertThat(ServerInformation.listTypes(request))
                .map(row -> selectColumns(row, "type_name"))
                .containsExactly(tuple("BOOLEAN"));
    }
}
