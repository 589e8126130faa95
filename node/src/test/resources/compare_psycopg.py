"""Arguments: the URIs of a node and of PostgreSQL, and a seed. Fails unless psycopg 2 and 3 get the same answers from both."""

import datetime
import math
import random
import sys
import uuid
from decimal import Decimal

import psycopg
import psycopg2
import psycopg2.extras


def create_decimal(generator):
    return Decimal(generator.choice([0, 1, generator.randrange(10**18)])).scaleb(generator.randint(-18, 1))


def write_values_back(uri, generator):
    """psycopg2 writes Decimal("0E-18") and small or large floats with an exponent."""
    rows = [
        (key, create_decimal(generator), generator.random() * 10.0 ** generator.randint(-60, 60)) for key in range(50)
    ]
    connection = psycopg2.connect(uri)
    connection.autocommit = True
    cursor = connection.cursor()
    cursor.execute("CREATE TABLE accounts (k INT PRIMARY KEY, balance NUMERIC, score FLOAT8)")
    psycopg2.extras.execute_values(cursor, "INSERT INTO accounts SELECT * FROM (VALUES %s) v", rows)
    cursor.execute("SELECT * FROM accounts")
    update = "UPDATE accounts SET balance = v.b, score = v.s FROM (VALUES %s) v (k, b, s) WHERE accounts.k = v.k"
    psycopg2.extras.execute_values(cursor, update, cursor.fetchall())
    cursor.execute("SELECT * FROM accounts ORDER BY k")
    return cursor.fetchall()


def write_special_values(uri, generator):
    """Floats of every size beside NaN, and the last time of .NET and SQL Server, which must stay readable."""
    floats = [1e-50, 5e-324, 0.25, 0.5, 1e300, math.nan, math.inf, 1.0]
    connection = psycopg2.connect(uri)
    connection.autocommit = True
    cursor = connection.cursor()
    cursor.execute("CREATE TABLE scores (k INT PRIMARY KEY, x FLOAT8, y FLOAT8)")
    cursor.execute("INSERT INTO scores (k) VALUES (0), (1), (2)")
    answers = []
    for _ in range(40):
        rows = [(key, generator.choice(floats), generator.choice(floats)) for key in range(3)]
        update = "UPDATE scores SET x = v.x, y = v.y FROM (VALUES %s) v (k, x, y) WHERE scores.k = v.k"
        psycopg2.extras.execute_values(cursor, update, rows)
        cursor.execute("SELECT * FROM scores ORDER BY k")
        answers.append(repr(cursor.fetchall()))
    cursor.execute("SET timezone = 'UTC'")
    # PostgreSQL itself rounds seven digits into year 10000, so it gets six.
    cursor.execute("SELECT %s::TIMESTAMPTZ", [f"9999-12-31 23:59:59.{'9' * (7 if uri == node_uri else 6)}+00"])
    return [*answers, cursor.fetchall()]


def run_prepared_queries(uri, generator):
    answers = []
    with psycopg.connect(uri, prepare_threshold=0) as connection:
        for _ in range(100):
            placeholder = generator.choice(["%t", "%b"])
            value = generator.choice([create_decimal(generator), generator.randrange(2 ** generator.randint(1, 40))])
            for expression in f"price + {placeholder}", f"coalesce(quantity, {placeholder})":
                query = f"SELECT {expression} FROM items ORDER BY k"
                cursor = connection.execute(query, [value], binary=generator.random() < 0.5)
                answers.append((query, value, cursor.description[0].type_code, cursor.fetchall()))
    return answers


def bind_both_formats(uri, generator):
    with psycopg.connect(uri) as connection:
        key = uuid.UUID(int=generator.getrandbits(128))
        single = psycopg.types.numeric.Float4(generator.random())
        query = "SELECT CAST(%t AS TEXT), CAST(%b AS TEXT), CAST(%t AS FLOAT8), CAST(%b AS FLOAT8)"
        answers = connection.execute(query, [key, key, single, single]).fetchall()
        for text in key.hex.upper(), f"{{{key}}}", "{" + key.hex, key.hex[1:], "1-1-1-1-1":
            connection.rollback()
            result = connection.pgconn.exec_params(b"SELECT CAST($1 AS TEXT)", [text.encode()], [2950])
            answers.append(result.error_field(ord("C")) or result.get_value(0, 0))
        query = "SELECT coalesce(quantity, %s) FROM items WHERE k = 1"
        answers.append(math.isnan(connection.execute(query, [math.nan], binary=True).fetchone()[0]))
        return answers


def bind_intervals(uri, generator):
    answers = []
    with psycopg.connect(uri) as connection:
        connection.execute("SET timezone = 'UTC'")
        for _ in range(100):
            interval = datetime.timedelta(microseconds=generator.randint(-99, 99) * 7 ** generator.randint(0, 15))
            expression = generator.choice(["sold_at - {}", "{} + sold_at", "sold_at + {}::interval * 2"])
            query = f"SELECT {expression.format(generator.choice(['%t', '%b']))} FROM items ORDER BY k"
            answers.append((query, interval, connection.execute(query, [interval]).fetchall()))
    return answers


def declare_unused_parameters(uri, generator):
    with psycopg.connect(uri) as connection:
        values = [str(generator.randrange(100)).encode() for _ in range(3)]
        results = [connection.pgconn.exec_params(sql, values, [23] * 3) for sql in (b"SELECT $2", b"SELECT 7")]
        return [result.error_message or result.get_value(0, 0) for result in results]


node_uri, reference_uri, seed = sys.argv[1:]
for scenario in (
    write_values_back,
    write_special_values,
    run_prepared_queries,
    bind_both_formats,
    bind_intervals,
    declare_unused_parameters,
):
    actual_answers, expected_answers = (scenario(uri, random.Random(seed)) for uri in (node_uri, reference_uri))
    for actual, expected in zip(actual_answers, expected_answers, strict=True):
        assert actual == expected, f"{scenario.__name__}: {expected=} {actual=}"
