"""Scenarios that record transactions of the PostgreSQL protocol for history_checker.py."""

import itertools
import random
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from history_scenarios import (
    AMOUNT_LIMIT,
    OUTCOMES_OF_SINGLE_ATTEMPT,
    STEPS_PER_REGISTER,
    WRITER_COUNT,
    HistoryRecorder,
    Register,
    create_history_tables,
)
from model import Event
from postgres_connection import (
    PostgresConnection,
    Write,
    send_batch,
    send_block,
    send_copy,
    send_query_string,
    send_statements,
)
from scenarios import count_steps, create_table, repeat_in_background
from statement_client import RETRIABLE_OUTCOMES, StatementClient, draw_timeout_seconds

APPENDS_PER_WRITER = 25
OUTCOMES_OF_TRANSACTION = OUTCOMES_OF_SINGLE_ATTEMPT | {"conflict": "aborted"}


def draw_transaction(statements: Sequence[str]) -> tuple[str, Write]:
    """Returns one of the three forms of an atomic commit, and its name."""
    forms = {
        "query_string": partial(send_query_string, statements),
        "batch": partial(send_batch, statements),
        "block": partial(send_block, partial(send_statements, statements)),
    }
    return random.choice(list(forms.items()))


def send_transaction(
    client: StatementClient, name: str, write: Write, row_counts: list[int], timeout_seconds: float, may_conflict: bool
) -> Event:
    """Sends the only attempt, and returns its record. A transaction that reads nothing has no conflict."""
    attempt = client.send_once(name, lambda node, limit: node.run_in_session(write, limit), timeout_seconds)
    client.check_outcome(attempt, ("ok", *RETRIABLE_OUTCOMES, *(["conflict"] if may_conflict else [])))
    if attempt["outcome"] == "ok":
        client.check_value("transaction_row_counts", row_counts, attempt["result"])
    outcome = OUTCOMES_OF_TRANSACTION[attempt["outcome"]]
    return {"type": name, "outcome": outcome} | {
        key: attempt.get(key) for key in ("address", "start", "end", "message")
    }


def create_inserts(tables: Sequence[str], rows: Sequence[Event]) -> list[str]:
    values = ", ".join(str(tuple(row.values())) for row in rows)
    return [f"INSERT INTO {table} VALUES {values}" for table in tables]


class TransactionRecorder(HistoryRecorder):
    """Each register has the same rows in both tables. Queries use both protocols."""

    def __init__(self, client: StatementClient, postgres_client: StatementClient, tables: Sequence[str]) -> None:
        super().__init__(client, tables, ())
        self.postgres_client = postgres_client
        self.query_clients = (client, postgres_client)

    def draw_write(self, register: Register) -> tuple[str, Write, list[int]]:
        """Applies a change to register. Returns the write's name, the write, and its expected row counts."""
        row_counts = [register.row_count] * len(self.tables)
        kinds = ("insert", "copy", "savepoint", "rollback", "update")
        kind = random.choices(kinds, (6, 2, 2, 1, 8 if register.amounts_by_key else 0))[0]
        if kind == "update":
            increment = random.randrange(AMOUNT_LIMIT)
            register.increment_amounts(increment)
            # A read of full keys conflicts only with writes of those keys.
            condition = random.choice(
                (f"id IN {tuple(register.amounts_by_key)}", f"register_id = {register.register_id}")
            )
            updates = [f"UPDATE {table} SET amount = amount + {increment} WHERE {condition}" for table in self.tables]
            form, write = draw_transaction(updates)
            return f"update_{form}", write, row_counts
        rows = register.replace_rows()
        inserts = create_inserts(self.tables, rows)
        if kind == "insert":
            form, write = draw_transaction(inserts)
            return f"insert_{form}", write, row_counts
        if kind == "copy":
            return kind, partial(send_block, partial(send_copy, self.tables, rows)), row_counts
        if kind == "rollback":
            return kind, partial(send_block, partial(send_statements, inserts), final_statement="ROLLBACK"), row_counts
        discarded_inserts = create_inserts(self.tables, [rows[0] | {"amount": -1}])
        statements = [inserts[0], "SAVEPOINT step", *discarded_inserts, "ROLLBACK TO step", inserts[1]]
        # psycopg gives -1 for a statement without a row count.
        row_counts = [register.row_count, -1, 1, 1, -1, register.row_count]
        return kind, partial(send_block, partial(send_statements, statements)), row_counts

    def write_steps(self, register: Register) -> None:
        for _ in range(STEPS_PER_REGISTER):
            name, write, row_counts = self.draw_write(register)
            event = send_transaction(
                self.postgres_client, name, write, row_counts, draw_timeout_seconds(), name.startswith("update")
            )
            if name == "rollback":
                event |= {"outcome": "aborted", "type": None}
            totals = [total * len(self.tables) for total in register.get_totals()]
            self.writes.append(event | {"register": register.register_id, "totals": totals})
            if event["outcome"] != "committed":
                return


def record_transaction_history(
    connections: list[PostgresConnection], client: StatementClient, is_stopped: threading.Event
) -> None:
    """A transaction of two tables applies whole or not at all, and never after an error that denies it."""
    with create_history_tables(client) as tables:
        TransactionRecorder(client, client.with_connections(connections), tables).record_round(is_stopped)


def record_concurrent_transactions(
    connections: list[PostgresConnection], client: StatementClient, is_stopped: threading.Event
) -> None:
    """Concurrent transactions append their ids to one row in each of two tables, so the rows hold the commit order."""
    postgres_client, write_ids = client.with_connections(connections), itertools.count(1)
    definition = "(id BIGINT PRIMARY KEY, write_ids VARCHAR)"
    event = {"kind": "append_history", "start": time.monotonic(), "writes": [], "queries": []}
    with (
        create_table(client, "first_list", definition, 3) as first_table,
        create_table(client, "second_list", definition, 4) as second_table,
        ThreadPoolExecutor(WRITER_COUNT) as pool,
    ):
        tables = (first_table, second_table)

        def append_ids(_: int) -> None:
            for _ in count_steps(APPENDS_PER_WRITER, is_stopped):
                write_id = next(write_ids)
                clause = f"SET write_ids = write_ids || ' {write_id}' WHERE id = 1"
                form, write = draw_transaction([f"UPDATE {table} {clause}" for table in random.sample(tables, 2)])
                record = send_transaction(
                    postgres_client, f"append_{form}", write, [1, 1], draw_timeout_seconds(), True
                )
                event["writes"].append(record | {"id": write_id})
                is_stopped.wait(random.uniform(0, 0.2))

        def query_lists() -> None:
            sql = " UNION ALL ".join(f"SELECT write_ids FROM {table}" for table in tables)
            attempt = random.choice((client, postgres_client)).record_query(sql)
            event["queries"].append(attempt | {"rows": [list(map(int, text.split())) for (text,) in attempt["rows"]]})

        for table in tables:
            client.ingest_rows(table, {"id": [1], "write_ids": [""]})
        with repeat_in_background(query_lists):
            list(pool.map(append_ids, range(WRITER_COUNT)))
        query_lists()
        client.recorder.record_event(event)
