"""Scenarios in which concurrent statements change the same rows."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

from scenarios import count_steps, create_table
from statement_client import StatementClient

DEFINITION = "(id BIGINT PRIMARY KEY, counter BIGINT)"
WRITER_COUNT = 4


def check_guarded_subqueries(client: StatementClient, is_stopped: threading.Event) -> None:
    """No concurrent increment is lost if a subquery stands inside a function, CASE or OR, or reads the counter."""
    keys = range(random.choice((1, 12)))
    with (
        create_table(client, "guarded", DEFINITION, random.choice((1, 4))) as table,
        create_table(client, "increments", "(id BIGINT PRIMARY KEY, amount BIGINT)", 2) as source,
        ThreadPoolExecutor(WRITER_COUNT) as pool,
    ):
        client.ingest_rows(table, {"id": keys, "counter": [0] * len(keys)})
        client.ingest_rows(source, {"id": keys, "amount": [1] * len(keys)})
        correlation = f"FROM {source} WHERE {source}.id = {table}.id"
        amount = f"(SELECT amount {correlation})"
        clauses = (
            f"coalesce(counter + {amount}, counter)",
            f"least(counter + {amount}, 1000000)",
            f"greatest(counter + {amount}, 0)",
            f"CASE WHEN counter >= 0 THEN counter + {amount} ELSE 0 END",
            f"counter + 1 WHERE counter < 0 OR EXISTS (SELECT 1 {correlation})",
            f"counter + 1 WHERE EXISTS (SELECT 1 {correlation} AND amount > -counter)",
            f"(SELECT amount + counter {correlation})",
            f"counter + amount {correlation} AND amount > -counter",
            "counter + 1",
        )

        for step in count_steps(30, is_stopped):
            statements = [
                f"UPDATE {table} SET counter = {clause}" for clause in random.choices(clauses, k=WRITER_COUNT)
            ]
            for result in pool.map(client.execute_statement, statements):
                client.check_value("row_count", [[len(keys)]], result)
            sql = f"SELECT count(*) FROM {table} WHERE counter = {step * WRITER_COUNT}"
            client.check_query("guarded_increments", sql, [(len(keys),)])


def check_serial_updates(client: StatementClient, is_stopped: threading.Event) -> None:
    """Two concurrent updates, each of which selects the other's result, equal one of their two orders."""
    with create_table(client, "serial", DEFINITION, random.choice((1, 4))) as table, ThreadPoolExecutor(2) as pool:
        statements = [f"UPDATE {table} SET counter = {1 - value} WHERE counter = {value}" for value in (0, 1)]
        for _ in count_steps(30, is_stopped):
            client.ingest_rows(table, {"id": [0, 1], "counter": [0, 1]})
            results = list(pool.map(client.execute_statement, statements))
            counters = client.run_query(f"SELECT counter FROM {table}")
            expected = ([[[1]], [[2]]], [[0], [0]]) if results[0] == [[1]] else ([[[2]], [[1]]], [[1], [1]])
            client.check_value("serial_order", expected, (results, counters))
