"""Scenarios that record concurrent writes and queries of several shards and tables for history_checker.py."""

import contextlib
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import pyarrow
from connection import RequestId
from model import Event
from scenarios import count_steps, create_table, repeat_in_background
from statement_client import RETRIABLE_OUTCOMES, Request, StatementClient, draw_timeout_seconds

DEFINITION = "(id BIGINT PRIMARY KEY, register_id BIGINT, revision BIGINT, amount BIGINT)"
WRITER_COUNT, READER_COUNT = 4, 3
REGISTERS_PER_WRITER, STEPS_PER_REGISTER = 8, 5
REGISTER_ROW_COUNTS = (2, 40, 400)
KEYS_PER_REGISTER = 10_000
# Large enough that no two sums of random amounts are equal.
AMOUNT_LIMIT = 2**48
OUTCOMES_OF_SINGLE_ATTEMPT = {"ok": "committed", "refused": "aborted", "unavailable": "unknown"}


@dataclass
class Register:
    register_id: int
    table: str
    row_count: int
    revision: int = 0
    amounts_by_key: dict[int, int] = field(default_factory=dict)

    def get_totals(self) -> list[int]:
        return [len(self.amounts_by_key), sum(self.amounts_by_key.values())]

    def get_first_key(self) -> int:
        return self.register_id * KEYS_PER_REGISTER

    def increment_amounts(self, increment: int) -> None:
        self.amounts_by_key = {key: amount + increment for key, amount in self.amounts_by_key.items()}

    def replace_rows(self) -> list[Event]:
        """Gives every key a new amount, and returns those rows."""
        self.revision += 1
        first_key = self.get_first_key()
        self.amounts_by_key = {first_key + index: random.randrange(AMOUNT_LIMIT) for index in range(self.row_count)}
        return [
            {"id": key, "register_id": self.register_id, "revision": self.revision, "amount": amount}
            for key, amount in self.amounts_by_key.items()
        ]


# Applies a change to the register, and returns the request that makes the same change in its table.
Step = Callable[[Register, RequestId | None], Request]


def create_sql_request(sql: str, request_id: RequestId | None) -> Request:
    return lambda node, timeout_seconds: node.run_statement(sql, timeout_seconds, request_id)


def ingest_changes(register: Register, request_id: RequestId | None) -> Request:
    changes = [row | {"_deleted": False} for row in register.replace_rows()]
    for change in random.sample(changes, len(changes) // 4):
        change["_deleted"] = True
        del register.amounts_by_key[change["id"]]
    rows = pyarrow.Table.from_pylist(changes)
    return lambda node, timeout_seconds: node.ingest_rows(register.table, rows, timeout_seconds, request_id)


def insert_constants(register: Register, request_id: RequestId | None) -> Request:
    values = ", ".join(str(tuple(row.values())) for row in register.replace_rows())
    return create_sql_request(f"INSERT INTO {register.table} VALUES {values}", request_id)


def increment_amounts(register: Register, request_id: RequestId | None) -> Request:
    increment = random.randrange(AMOUNT_LIMIT)
    register.increment_amounts(increment)
    table, condition = register.table, f"register_id = {register.register_id}"
    statements = (
        f"UPDATE {table} SET amount = amount + {increment} WHERE {condition}",
        f"INSERT INTO {table} SELECT id, register_id, revision, amount + {increment} FROM {table} WHERE {condition}",
    )
    return create_sql_request(random.choice(statements), request_id)


def delete_smaller_half(register: Register, request_id: RequestId | None) -> Request:
    amounts = sorted(register.amounts_by_key.values())
    median = amounts[len(amounts) // 2]
    register.amounts_by_key = {key: amount for key, amount in register.amounts_by_key.items() if amount >= median}
    sql = f"DELETE FROM {register.table} WHERE register_id = {register.register_id} AND amount < {median}"
    return create_sql_request(sql, request_id)


BLIND_STEPS: tuple[Step, ...] = (ingest_changes, insert_constants)
STATEMENT_STEPS: tuple[Step, ...] = (increment_amounts, delete_smaller_half)


class HistoryRecorder:
    """Thread-safe. One instance serves one round."""

    def __init__(
        self,
        client: StatementClient,
        tables: Sequence[str],
        steps: Sequence[Step],
        blind_steps: Sequence[Step] = BLIND_STEPS,
    ) -> None:
        self.client = client
        self.query_clients: Sequence[StatementClient] = (client,)
        self.tables = tables
        self.steps = steps
        self.blind_steps = blind_steps
        self.register_ids = itertools.count()
        self.writes: list[Event] = []
        self.queries: list[Event] = []

    def create_register(self) -> Register:
        return Register(next(self.register_ids), random.choice(self.tables), random.choice(REGISTER_ROW_COUNTS))

    def write_registers(self, is_stopped: threading.Event) -> None:
        for _ in count_steps(REGISTERS_PER_WRITER, is_stopped):
            self.write_steps(self.create_register())

    def run_writers(self, is_stopped: threading.Event) -> None:
        with ThreadPoolExecutor(WRITER_COUNT) as pool:
            list(pool.map(self.write_registers, [is_stopped] * WRITER_COUNT))

    def write_steps(self, register: Register) -> None:
        """Half of the steps get one attempt, because a repeat would hide what a failed attempt has changed."""
        results_by_request: dict[Request, list[list]] = {}
        for _ in range(STEPS_PER_REGISTER):
            step = random.choice(self.steps if len(register.amounts_by_key) > 1 else self.blind_steps)
            is_repeated = random.random() < 0.5
            request_id = self.client.create_request_id() if is_repeated or random.random() < 0.5 else None
            request = step(register, request_id)
            description = f"{step.__name__} table={register.table} {request_id=}"
            write = {"register": register.register_id, "totals": register.get_totals(), "request": description}
            write |= {"type": step.__name__, "start": time.monotonic(), "outcome": "committed"}
            if is_repeated:
                results_by_request[request] = self.client.complete_request(description, request)
            else:
                attempt = self.client.send_once(description, request, draw_timeout_seconds())
                self.client.check_outcome(attempt, ("ok", *RETRIABLE_OUTCOMES))
                write["outcome"] = OUTCOMES_OF_SINGLE_ATTEMPT[attempt["outcome"]]
            self.writes.append(write | {"end": time.monotonic()})
            if write["outcome"] != "committed":
                break
        for request, result in results_by_request.items():
            self.client.check_value("repeated_result", result, self.client.complete_request("late repeat", request))

    def query_totals(self) -> None:
        sql = " UNION ALL ".join(
            f"SELECT register_id, count(*), CAST(sum(amount) AS BIGINT) FROM {table} GROUP BY register_id"
            for table in self.tables
        )
        self.queries.append(random.choice(self.query_clients).record_query(sql))

    def record_round(self, is_stopped: threading.Event, reader_count: int = READER_COUNT) -> None:
        event = {"kind": "history", "round_id": self.client.round_id, "start": time.monotonic()}
        with repeat_in_background(*[self.query_totals] * reader_count):
            self.run_writers(is_stopped)
        self.query_totals()
        self.client.recorder.record_event(event | {"writes": self.writes, "queries": self.queries})


@contextlib.contextmanager
def create_history_tables(client: StatementClient, definition: str = DEFINITION) -> Iterator[Sequence[str]]:
    with (
        create_table(client, "plain", definition, 8) as plain_table,
        create_table(client, "versioned", definition, 5, ", version_column = revision") as versioned_table,
    ):
        yield plain_table, versioned_table


def record_history(steps: Sequence[Step], client: StatementClient, is_stopped: threading.Event) -> None:
    """Each write applies whole or not at all, and once. Each query reads both tables at one current position."""
    with create_history_tables(client) as tables:
        HistoryRecorder(client, tables, steps).record_round(is_stopped)
