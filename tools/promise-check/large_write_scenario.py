"""A scenario that records writes above 64 MiB, which the pool sorts, beside small ones for history_checker.py."""

import random
import threading
import time
from collections.abc import Sequence
from functools import partial

import pyarrow
from history_scenarios import (
    AMOUNT_LIMIT,
    DEFINITION,
    OUTCOMES_OF_SINGLE_ATTEMPT,
    HistoryRecorder,
    Register,
    create_history_tables,
    create_sql_request,
    ingest_changes,
)
from model import Event
from postgres_connection import PostgresConnection, send_block, send_copy
from recorder import RETRY_TIMEOUT_SECONDS
from scenarios import count_steps, repeat_in_background
from statement_client import RETRIABLE_OUTCOMES, Request, StatementClient
from transaction_scenarios import send_transaction

# 68.7 MiB.
ROW_COUNT, PAYLOAD_LENGTH = 9000, 8000
PAUSE_SECONDS = 5
SMALL_WRITE_INTERVAL_SECONDS = 0.5


def draw_large_timeout_seconds() -> float:
    """A fifth of the attempts end during the upload, the sort or the commit. The others outlast any fault."""
    return random.uniform(0.1, 5) if random.random() < 0.2 else RETRY_TIMEOUT_SECONDS


def replace_large_rows(register: Register) -> list[Event]:
    return [row | {"payload": f"{row['id']:08}" * (PAYLOAD_LENGTH // 8)} for row in register.replace_rows()]


class LargeWriteRecorder(HistoryRecorder):
    """One writer changes one register of ROW_COUNT rows, while another writes small registers of the same tables."""

    def __init__(self, client: StatementClient, postgres_client: StatementClient, tables: Sequence[str]) -> None:
        super().__init__(client, tables, (ingest_changes,), blind_steps=(ingest_changes,))
        self.postgres_client = postgres_client

    def send_flight_write(self, name: str, request: Request) -> Event:
        """Half of the writes get one attempt. The others are repeated until they succeed, and once more."""
        start, outcome = time.monotonic(), "committed"
        if is_repeated := random.random() < 0.5:
            complete = partial(
                self.client.complete_request, name, lambda node, _: request(node, draw_large_timeout_seconds()), 1
            )
            result = complete()
        else:
            attempt = self.client.send_once(name, request, draw_large_timeout_seconds())
            self.client.check_outcome(attempt, ("ok", *RETRIABLE_OUTCOMES))
            outcome, result = OUTCOMES_OF_SINGLE_ATTEMPT[attempt["outcome"]], attempt.get("result")
        event = {"type": name, "start": start, "end": time.monotonic(), "outcome": outcome}
        if outcome == "committed" and name == "large_update":
            self.client.check_value("row_count", [[ROW_COUNT]], result)
        if is_repeated:
            self.client.check_value("repeated_result", result, complete())
        return event

    def send_large_write(self, name: str, register: Register) -> Event:
        if name == "large_copy":
            write = partial(send_block, partial(send_copy, [register.table], replace_large_rows(register)))
            return send_transaction(self.postgres_client, name, write, [ROW_COUNT], draw_large_timeout_seconds(), False)
        if name == "large_ingest":
            rows = pyarrow.Table.from_pylist(replace_large_rows(register))
            # A record batch may have at most 64 MiB.
            rows = pyarrow.Table.from_batches(rows.to_batches(max_chunksize=500))
            return self.send_flight_write(name, self.client.create_ingest(register.table, rows))
        increment = random.randrange(AMOUNT_LIMIT)
        register.increment_amounts(increment)
        sql = f"UPDATE {register.table} SET amount = amount + {increment} WHERE register_id = {register.register_id}"
        return self.send_flight_write(name, create_sql_request(sql, self.client.create_request_id()))

    def write_small_register(self) -> None:
        self.write_steps(self.create_register())
        time.sleep(SMALL_WRITE_INTERVAL_SECONDS)

    def run_writers(self, is_stopped: threading.Event) -> None:
        register = Register(next(self.register_ids), random.choice(self.tables), ROW_COUNT)
        first_name, last_name = random.sample(("large_ingest", "large_copy"), 2)
        names = (first_name, "large_update", last_name)
        with repeat_in_background(self.write_small_register):
            for step in count_steps(len(names), is_stopped):
                event = self.send_large_write(names[step - 1], register)
                self.writes.append(event | {"register": register.register_id, "totals": register.get_totals()})
                self.query_totals()
                is_stopped.wait(PAUSE_SECONDS)
                if event["outcome"] != "committed":
                    break
        is_valid = f"length(payload) = {PAYLOAD_LENGTH} AND replace(payload, right(payload, 8), '') = ''"
        is_valid += " AND CAST(right(payload, 8) AS BIGINT) = id"
        sql = f"SELECT id FROM {register.table} WHERE register_id = {register.register_id} AND ({is_valid}) IS NOT TRUE"
        self.client.check_query("large_payloads", sql, [])


def record_large_history(
    connections: list[PostgresConnection], client: StatementClient, is_stopped: threading.Event
) -> None:
    """An ingest, UPDATE or COPY above 64 MiB applies whole or not at all, and once, in one order with small writes."""
    with create_history_tables(client, DEFINITION.removesuffix(")") + ", payload VARCHAR)") as tables:
        LargeWriteRecorder(client, client.with_connections(connections), tables).record_round(is_stopped, 1)
