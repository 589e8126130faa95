"""Runs the scenarios of streams, transactions and large writes against a fake node, and plants one defect at a time."""

import contextlib
import random
import socket
import sqlite3
import tempfile
import threading
import time
import unittest
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import large_write_scenario
import psycopg
import pyarrow
from checker import check_events
from connection import ClassifiedError, RequestId, StreamBatch
from history_scenarios import Register
from large_write_scenario import LargeWriteRecorder
from postgres_connection import PostgresConnection, send_block, send_statements
from promise_check import read_events
from recorder import Recorder
from statement_client import StatementClient, ViolationError
from stream_scenario import StreamRecorder
from transaction_scenarios import TransactionRecorder

HEADER = {"kind": "statements_header", "unix_time_offset": 0}
TABLES = ("plain", "versioned")
# Enough that every kind of write occurs.
REGISTER_COUNT = 60


class FakeNode(PostgresConnection):
    """Serves both protocols from SQLite to one writer. It is also its own PostgreSQL session and cursor."""

    def __init__(self, defect: str | None, has_payload: bool) -> None:
        super().__init__("fake", "token")
        self.defect = defect
        self.lock = threading.Lock()
        self.database = sqlite3.connect(":memory:", isolation_level=None, check_same_thread=False)
        self.database.create_function("suffix", 2, lambda text, length: text and text[-length:])
        self.results_by_request_id: dict[RequestId, object] = {}
        self.rowcount = 0
        self.after_write: Callable[[], None] = lambda: None
        for table in TABLES:
            columns = "id PRIMARY KEY ON CONFLICT REPLACE, register_id, revision, amount" + ", payload" * has_payload
            self.database.execute(f"CREATE TABLE {table} ({columns})")

    def apply_once(self, request_id: RequestId | None, apply: Callable[[], object]) -> object:
        with self.lock:
            if not request_id or request_id not in self.results_by_request_id or self.defect == "applies_repeat":
                self.results_by_request_id[request_id] = apply()
            return self.results_by_request_id[request_id]

    def store_rows(self, table: str, rows: list[dict]) -> int:
        for row in rows:
            if row.pop("_deleted", False):
                self.database.execute(f"DELETE FROM {table} WHERE id = :id", row)
            elif not (self.defect == "loses_large_row" and "payload" in row and row is rows[-1]):
                if self.defect == "misplaces_payload" and "payload" in row:
                    row["payload"] = rows[0]["payload"]
                self.database.execute(f"INSERT INTO {table} ({', '.join(row)}) VALUES (:{', :'.join(row)})", row)
        return len(rows)

    def run_statement(self, sql: str, timeout_seconds: float, request_id: RequestId | None = None) -> list[list]:
        if sql.startswith("SELECT"):
            return list(map(list, self.database.execute(sql.replace("right(", "suffix("))))
        return self.apply_once(request_id, lambda: [[self.database.execute(sql).rowcount]])

    def ingest_rows(
        self, table: str, rows: pyarrow.Table, timeout_seconds: float, request_id: RequestId | None
    ) -> None:
        self.apply_once(request_id, partial(self.store_rows, table, rows.to_pylist()))

    def stream_rows(
        self,
        table: str,
        batches: Sequence[StreamBatch],
        timeout_seconds: float,
        answers: list,
        is_sent: threading.Event,
    ) -> None:
        is_sent.set()
        error = None
        for index, (rows, request_id) in enumerate(batches):
            if rows["id"].null_count:
                error = pyarrow.ArrowInvalid("Flight returned invalid argument error")
            elif not error or self.defect == "continues_after_error":
                if not (self.defect == "skips_batch" and index == 1):
                    self.apply_once(request_id, partial(self.store_rows, table, rows.to_pylist()))
                if not error and not (self.defect == "omits_answer" and index == 4):
                    answers.append((time.monotonic(), len(rows) + (self.defect == "miscounts_rows")))
        if error:
            raise error

    def run_in_session(self, action: Callable, timeout_seconds: float) -> list:
        result = action(self)
        outcome = {"commits_refused_write": "refused", "reports_needless_conflict": "conflict"}.get(self.defect)
        if outcome:
            raise ClassifiedError(outcome, outcome)
        return result

    def execute(self, sql: str, prepare: bool | None = None) -> SimpleNamespace:
        results = []
        for statement in sql.split("; "):
            if self.defect == "ignores_rollback" and statement == "ROLLBACK":
                statement = "COMMIT"
            if self.defect == "ignores_savepoint" and statement.startswith("ROLLBACK TO"):
                statement = "RELEASE step"
            row_count = self.database.execute(statement).rowcount + (self.defect == "miscounts_rows")
            results.append(SimpleNamespace(rowcount=row_count))
            if self.defect == "commits_each_statement":
                self.after_write()
        return SimpleNamespace(rowcount=results[-1].rowcount, results=lambda: results)

    def pipeline(self) -> contextlib.AbstractContextManager:
        return contextlib.nullcontext()

    def cursor(self) -> "FakeNode":
        return self

    @contextlib.contextmanager
    def copy(self, sql: str) -> Iterator[SimpleNamespace]:
        values: list[tuple] = []
        yield SimpleNamespace(write_row=values.append)
        columns = sql[sql.index("(") + 1 : sql.index(")")].split(", ")
        self.rowcount = self.store_rows(sql.split()[1], [dict(zip(columns, row, strict=True)) for row in values])


def find_violations(
    record_history: Callable[[StatementClient, FakeNode], object], defect: str | None, has_payload: bool = False
) -> set[str]:
    random.seed(1)
    node = FakeNode(defect, has_payload)
    with tempfile.TemporaryDirectory() as directory, contextlib.closing(node.database):
        path = Path(directory, "record.jsonl")
        recorder = Recorder(HEADER, [], "token", path)
        with recorder.file:
            recorder.record_event(HEADER)
            with contextlib.suppress(ViolationError):
                history = record_history(StatementClient(recorder, [node], "round"), node)
                history.query_totals()
                recorder.record_event(
                    {"kind": "history", "start": 0, "writes": history.writes, "queries": history.queries}
                )
            recorder.record_event({"kind": "end"})
        return set(check_events(partial(read_events, path))["violation_counts"]) - {"no_requests_ok"}


def record_streams(client: StatementClient, node: FakeNode) -> StreamRecorder:
    history = StreamRecorder(client, TABLES, ())
    for register_id in range(REGISTER_COUNT):
        history.write_steps(Register(register_id, TABLES[0], 2))
    return history


def record_transactions(client: StatementClient, node: FakeNode) -> TransactionRecorder:
    history = TransactionRecorder(client, client, TABLES)
    node.after_write = history.query_totals
    for register_id in range(REGISTER_COUNT):
        history.write_steps(Register(register_id, TABLES[0], 2))
    return history


def record_large_writes(client: StatementClient, node: FakeNode) -> LargeWriteRecorder:
    history = LargeWriteRecorder(client, client, TABLES)
    with mock.patch.multiple(large_write_scenario, ROW_COUNT=3, PAUSE_SECONDS=0, SMALL_WRITE_INTERVAL_SECONDS=0):
        # The small writer's thread would make the draws depend on scheduling.
        with mock.patch.object(large_write_scenario, "repeat_in_background", contextlib.nullcontext):
            for _ in range(10):
                history.run_writers(threading.Event())
    return history


class ProtocolScenarioTest(unittest.TestCase):
    def assert_detected(
        self, record_history: Callable, violations_by_defect: dict[str, str], has_payload: bool = False
    ) -> None:
        self.assertEqual(set(), find_violations(record_history, None, has_payload))
        for defect, violation in violations_by_defect.items():
            with self.subTest(defect):
                self.assertIn(violation, find_violations(record_history, defect, has_payload))

    def test_detects_defects_of_streams(self) -> None:
        violations_by_defect = {
            "skips_batch": "partial_write_visible",
            "continues_after_error": "partial_write_visible",
            "applies_repeat": "partial_write_visible",
            "miscounts_rows": "stream_row_counts",
            "omits_answer": "stream_answer_count",
        }
        self.assert_detected(record_streams, violations_by_defect)

    def test_detects_defects_of_transactions(self) -> None:
        violations_by_defect = {
            "commits_each_statement": "partial_write_visible",
            "commits_refused_write": "aborted_write_visible",
            "ignores_rollback": "aborted_write_visible",
            "ignores_savepoint": "partial_write_visible",
            "miscounts_rows": "transaction_row_counts",
            "reports_needless_conflict": "unexpected_error",
        }
        self.assert_detected(record_transactions, violations_by_defect)

    def test_detects_defects_of_large_writes(self) -> None:
        violations_by_defect = {
            "loses_large_row": "row_count",
            "misplaces_payload": "large_payloads",
            "applies_repeat": "partial_write_visible",
            "commits_refused_write": "aborted_write_visible",
        }
        self.assert_detected(record_large_writes, violations_by_defect, has_payload=True)

    def test_large_write_exceeds_64_mib(self) -> None:
        self.assertGreater(large_write_scenario.ROW_COUNT * large_write_scenario.PAYLOAD_LENGTH, 64 << 20)


class PostgresConnectionTest(unittest.TestCase):
    def test_outcome_is_unknown_only_after_commit_was_sent(self) -> None:
        lost_connection = psycopg.OperationalError("connection lost")
        cases = [
            ("unavailable", "COMMIT", lost_connection),
            ("unavailable", "COMMIT", psycopg.errors.lookup("40003")()),
            ("refused", "UPDATE", lost_connection),
            ("refused", "COMMIT", psycopg.errors.lookup("58000")()),
            ("conflict", "COMMIT", psycopg.errors.lookup("40001")()),
            ("unexpected", "UPDATE", psycopg.errors.lookup("42P01")()),
            ("unexpected", "COMMIT", psycopg.ProgrammingError("an error of the checker")),
        ]
        for expected, failing_sql, error in cases:

            def execute(sql: str, failing_sql: str = failing_sql, error: Exception = error) -> mock.Mock:
                if sql == failing_sql:
                    raise error
                return mock.Mock()

            with self.subTest(sql=failing_sql, error=error), socket.socket() as session_socket:
                connection = PostgresConnection("fake", "token")
                connection.idle_sessions.append(mock.Mock(execute=execute, fileno=session_socket.fileno))
                with self.assertRaises(ClassifiedError) as raised:
                    connection.run_in_session(partial(send_block, partial(send_statements, ["UPDATE"])), 60)
                self.assertEqual(expected, raised.exception.outcome)
