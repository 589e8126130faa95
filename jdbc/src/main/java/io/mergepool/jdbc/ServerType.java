package io.mergepool.jdbc;

import java.math.BigDecimal;
import java.sql.DatabaseMetaData;
import java.sql.Timestamp;
import java.sql.Types;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The server's types. */
enum ServerType {
    BIGINT(Types.BIGINT, Long.class, 19),
    DECIMAL(Types.DECIMAL, BigDecimal.class, 38),
    INT(Types.INTEGER, Integer.class, 10),
    DOUBLE(Types.DOUBLE, Double.class, 17),
    VARCHAR(Types.VARCHAR, String.class, 1 << 20),
    BOOLEAN(Types.BOOLEAN, Boolean.class, 1),
    DATE(Types.DATE, java.sql.Date.class, 10),
    TIMESTAMP(Types.TIMESTAMP, Timestamp.class, 26);

    static final int TIMESTAMP_SCALE = 6;

    final int code;
    final Class<?> javaType;
    final int maxPrecision;

    ServerType(int code, Class<?> javaType, int maxPrecision) {
        this.code = code;
        this.javaType = javaType;
        this.maxPrecision = maxPrecision;
    }

    static ServerType fromCode(int code) {
        return Stream.of(values()).filter(type -> type.code == code).findFirst().orElseThrow();
    }

    boolean isNumeric() {
        return Number.class.isAssignableFrom(javaType);
    }

    /** Returns a query for the result of DatabaseMetaData.getTypeInfo, which the Arrow driver leaves empty. */
    static String createTypeInfoQuery() {
        // Unlike %d, %s writes ASCII digits in every locale.
        return """
    SELECT name AS TYPE_NAME, code AS DATA_TYPE, digits AS PRECISION,
      CASE WHEN name = 'VARCHAR' THEN '''' WHEN name IN ('DATE', 'TIMESTAMP') THEN name || ' ''' END AS LITERAL_PREFIX,
      CASE WHEN name IN ('VARCHAR', 'DATE', 'TIMESTAMP') THEN '''' END AS LITERAL_SUFFIX,
      CASE WHEN name = 'DECIMAL' THEN 'precision,scale' END AS CREATE_PARAMS, %s AS NULLABLE,
      name = 'VARCHAR' AS CASE_SENSITIVE, %s AS SEARCHABLE, FALSE AS UNSIGNED_ATTRIBUTE,
      name = 'DECIMAL' AS FIXED_PREC_SCALE, FALSE AS AUTO_INCREMENT, name AS LOCAL_TYPE_NAME, 0 AS MINIMUM_SCALE,
      CASE name WHEN 'DECIMAL' THEN digits WHEN 'TIMESTAMP' THEN %s ELSE 0 END AS MAXIMUM_SCALE,
      NULL::INT AS SQL_DATA_TYPE, NULL::INT AS SQL_DATETIME_SUB, 10 AS NUM_PREC_RADIX
    FROM (VALUES %s) types (name, code, digits) ORDER BY code""".formatted(
                        DatabaseMetaData.typeNullable,
                        DatabaseMetaData.typeSearchable,
                        TIMESTAMP_SCALE,
                        Stream.of(values())
                                .map(type -> "('%s', %s, %s)".formatted(type, type.code, type.maxPrecision))
                                .collect(Collectors.joining(", ")));
    }
}
