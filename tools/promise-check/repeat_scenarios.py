"""Scenarios that change a table's name or columns between the attempts of one request."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow
from connection import Connection
from model import Event
from scenarios import count_steps, create_table
from statement_client import RETRIABLE_OUTCOMES, StatementClient

DEFINITION = "(id BIGINT PRIMARY KEY, counter BIGINT)"
ROW_COUNT = 60


def draw_statement(table: str) -> str:
    """Returns a statement that deletes each of ROW_COUNT rows, or changes its counter from 0 to 1."""
    return random.choice(
        (
            f"UPDATE {table} SET counter = counter + 1",
            f"UPDATE {table} SET counter = 1 WHERE id >= 0",
            f"UPDATE {table} SET counter = counter + 1 WHERE id IN (SELECT id FROM {table})",
            f"DELETE FROM {table} WHERE id >= 0",
            f"INSERT INTO {table} (id, counter) VALUES {', '.join(f'({key}, 1)' for key in range(ROW_COUNT))}",
            f"INSERT INTO {table} (id, counter) SELECT id, counter + 1 FROM {table}",
        )
    )


def draw_changes(table: str, spare: str) -> list[str]:
    """Returns definition changes after which both names have a table with the columns id and counter."""
    rename = "ALTER TABLE {} RENAME TO {}".format
    return random.choice(
        (
            [rename(table, f"{table}_old"), rename(spare, table), rename(f"{table}_old", spare)],
            [rename(table, f"{table}_old"), rename(f"{table}_old", table)],
            [f"ALTER TABLE {table} ADD COLUMN added VARCHAR"],
            [f"ALTER TABLE {table} RENAME COLUMN {names}" for names in ("counter TO total", "total TO counter")],
        )
    )


def reset_rows(client: StatementClient, table: str) -> None:
    client.ingest_rows(table, {"id": range(ROW_COUNT), "counter": [0] * ROW_COUNT})


def count_changes(client: StatementClient, tables: tuple[str, str]) -> list[int]:
    """Returns the numbers of changed rows of the tables, in ascending order. No row may have changed twice."""
    counters = [[counter for (counter,) in client.run_query(f"SELECT counter FROM {table}")] for table in tables]
    client.check_value("statement_applies_once", [], sorted({*counters[0], *counters[1]} - {0, 1}))
    return sorted(ROW_COUNT - values.count(0) for values in counters)


def check_effect(client: StatementClient, tables: tuple[str, str], attempt: Event) -> None:
    """A success has changed all rows of one table, and an error none."""
    change_counts = count_changes(client, tables)
    if attempt["outcome"] == "ok":
        client.check_value("row_count", [[ROW_COUNT]], attempt["result"])
        client.check_value("statement_changes_one_table", [0, ROW_COUNT], change_counts)
    else:
        client.check_value("failed_statement_changes_nothing", [0, 0], change_counts)


def check_request_across_changes(client: StatementClient, table: str, spare: str) -> None:
    """The first attempt is acknowledged before the changes, abandoned before them, or concurrent with them."""
    sql, changes = draw_statement(table), draw_changes(table, spare)
    request = client.create_statement(sql)

    def apply_changes() -> None:
        for change in changes:
            client.execute_statement(change)

    first_attempt = random.choice(("acknowledged", "abandoned", "concurrent"))
    if first_attempt == "concurrent":
        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(apply_changes)
            time.sleep(random.uniform(0, 0.3))
            (attempt,) = client.send_request(sql, request)
            future.result()
        if attempt["outcome"] == "unexpected" and "counter" in attempt["message"] and "COLUMN counter" in changes[0]:
            attempt["outcome"] = "not_found"
        client.check_outcome(attempt, ("ok", "not_found"))
    elif first_attempt == "abandoned":
        attempt = client.send_once(sql, request, 0.005 * 60 ** random.random())
        client.check_outcome(attempt, ("ok", *RETRIABLE_OUTCOMES))
        apply_changes()
        if attempt["outcome"] != "ok":
            (attempt,) = client.send_request(f"repeat {sql}", request)
            client.check_outcome(attempt, ("ok", "not_found"))
    else:
        attempt = {"outcome": "ok", "result": client.complete_request(sql, request)}
        apply_changes()
    check_effect(client, (table, spare), attempt)
    if attempt["outcome"] == "not_found":
        return
    # With the first values restored, a second application of an idempotent statement is visible too.
    reset_rows(client, table)
    reset_rows(client, spare)
    for repeat in client.send_request(f"repeat {sql}", request, random.randint(1, 3)):
        expected, actual = ([each["outcome"], each.get("result")] for each in (attempt, repeat))
        client.check_value("repeat_returns_first_outcome", expected, actual)
    client.check_value("repeat_changes_nothing", [0, 0], count_changes(client, (table, spare)))


def check_changes_between_attempts(client: StatementClient, _: threading.Event) -> None:
    """A statement applies once, to one table, across a swap of tables, a rename or ADD COLUMN."""
    with (
        create_table(client, "swapped", DEFINITION, random.choice((1, 4))) as table,
        create_table(client, "spare", DEFINITION, random.choice((1, 4))) as spare,
    ):
        reset_rows(client, table)
        reset_rows(client, spare)
        check_request_across_changes(client, table, spare)


def check_large_repeats(client: StatementClient, is_stopped: threading.Event) -> None:
    """Added columns take a prepared INSERT of 15 MB above the 16 MiB of one part. Its repeat revives no deleted row."""
    row_count = 15_000
    parameters = pyarrow.table({"id": range(row_count), "note": [f"{key:010}" * 100 for key in range(row_count)]})
    with create_table(client, "widened", "(id BIGINT PRIMARY KEY, note VARCHAR)", 1) as table:
        sql, request_id = f"INSERT INTO {table} (id, note) VALUES (?, ?)", client.create_request_id()

        def insert_rows(node: Connection, timeout_seconds: float) -> None:
            node.run_prepared_update(sql, parameters, timeout_seconds, request_id)

        client.complete_request(sql, insert_rows, 1)
        client.check_value("row_count", [[row_count]], client.execute_statement(f"DELETE FROM {table}"))
        for step in count_steps(2, is_stopped):
            for index in range(10):
                client.execute_statement(f"ALTER TABLE {table} ADD COLUMN added_{step}_{index} BIGINT")
            client.complete_request(f"repeat {sql}", insert_rows, 1)
            client.check_query("repeat_after_added_columns", f"SELECT count(*) FROM {table}", [(0,)])
    is_stopped.wait(10)
