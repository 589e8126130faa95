"""Sends each request several times to different nodes, and records how its outcome compares with the expected one."""

import copy
import itertools
import random
import time
from collections import Counter, deque
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pyarrow
from connection import Connection, RequestId
from model import Event
from recorder import RETRY_DELAY_SECONDS, RETRY_TIMEOUT_SECONDS, Recorder, run_request

MAX_EXAMPLE_ROW_COUNT = 4
RETRIABLE_OUTCOMES = ("refused", "unavailable")

# Takes a connection and a timeout in seconds.
Request = Callable[[Connection, float], list[list] | None]


class ViolationError(Exception):
    """Ends a scenario's round after a recorded violation, because its tables no longer match the reference."""


def draw_timeout_seconds() -> float:
    """A fifth of the attempts time out early, so that they are cancelled between the steps of a statement."""
    return random.choices((0.002 * 200 ** random.random(), 4, 40), (20, 60, 20))[0]


def find_difference(expected: Iterable[Sequence], actual: Iterable[Sequence]) -> Event:
    """Returns the missing and unexpected rows of a multiset, or an empty dictionary."""
    expected_rows, actual_rows = Counter(map(tuple, expected)), Counter(map(tuple, actual))
    return {
        name: {"row_count": rows.total(), "examples": repr(list(rows)[:MAX_EXAMPLE_ROW_COUNT])}
        for name, rows in (("missing", expected_rows - actual_rows), ("unexpected", actual_rows - expected_rows))
        if rows
    }


class StatementClient:
    """Thread-safe. One instance serves one round of a scenario."""

    def __init__(self, recorder: Recorder, connections: list[Connection], round_id: str) -> None:
        self.recorder = recorder
        self.connections = connections
        self.round_id = round_id
        self.batch_numbers = itertools.count(1)
        self.recent_requests: deque[str] = deque(maxlen=200)

    def with_connections(self, connections: list) -> "StatementClient":
        """Returns a client of the same round that sends its requests through connections."""
        client = copy.copy(self)
        client.connections = connections
        return client

    def create_request_id(self) -> RequestId:
        return self.round_id, next(self.batch_numbers)

    def create_statement(self, sql: str) -> Request:
        request_id = self.create_request_id()
        return lambda node, timeout_seconds: node.run_statement(sql, timeout_seconds, request_id)

    def create_ingest(self, table_name: str, rows: pyarrow.Table, request_id: RequestId | None = None) -> Request:
        request_id = request_id or self.create_request_id()
        return lambda node, timeout_seconds: node.ingest_rows(table_name, rows, timeout_seconds, request_id)

    def check_value(self, name: str, expected: object, actual: object) -> None:
        """Records the comparison. A mismatch also records the latest requests, newest first, and ends the round."""
        if actual != expected:
            self.recorder.record_probe(name, expected, actual, "\n".join(reversed(self.recent_requests.copy())))
            raise ViolationError(name)
        self.recorder.record_probe(name, expected, actual)

    def check_query(self, name: str, sql: str, expected_rows: Iterable[Sequence]) -> None:
        self.check_value(name, {}, find_difference(expected_rows, self.run_query(sql)))

    def send_attempt(self, request: Request) -> Event:
        return run_request(random.choice(self.connections), lambda node: request(node, draw_timeout_seconds()))

    def send_once(self, description: str, request: Request, timeout_seconds: float) -> Event:
        """Returns the only attempt of a request, which is not repeated after any error."""
        attempt = run_request(random.choice(self.connections), lambda node: request(node, timeout_seconds))
        self.recorder.record_event({"kind": "attempts", "outcomes": {attempt["outcome"]: 1}})
        self.recent_requests.append(f"{time.time():.3f} {description[:250]} {attempt}")
        return attempt

    def check_outcome(self, attempt: Event, allowed_outcomes: Sequence[str]) -> None:
        if attempt["outcome"] not in allowed_outcomes:
            self.check_value("unexpected_error", list(allowed_outcomes), attempt.get("message", "ok"))

    def send_request(self, description: str, request: Request, concurrency: int = 1) -> list[Event]:
        """Sends concurrency attempts at a time until one succeeds or has a final error, and returns those that did."""
        start, attempts, final_attempts = time.time(), [], []
        while not final_attempts and time.time() < start + RETRY_TIMEOUT_SECONDS:
            time.sleep(random.uniform(0, RETRY_DELAY_SECONDS) if attempts else 0)
            with ThreadPoolExecutor(concurrency) as pool:
                attempts += pool.map(self.send_attempt, [request] * concurrency)
            final_attempts = [attempt for attempt in attempts if attempt["outcome"] not in RETRIABLE_OUTCOMES]
        outcomes = Counter(attempt["outcome"] for attempt in attempts)
        self.recorder.record_event({"kind": "attempts", "outcomes": outcomes})
        summary = [(attempt["address"], attempt.get("message", "ok")[:200]) for attempt in attempts[-4:]]
        self.recent_requests.append(f"{start:.3f}-{time.time():.3f} {description[:250]} {dict(outcomes)} {summary}")
        if not final_attempts:
            self.check_value("request_completes", True, False)
        return final_attempts

    def complete_request(self, description: str, request: Request, concurrency: int | None = None) -> list[list]:
        """Returns the result of a request that must succeed. Concurrent attempts must return the same one."""
        attempts = self.send_request(description, request, concurrency or random.choice((1, 1, 2, 3)))
        for attempt in attempts:
            if attempt["outcome"] != "ok":
                self.check_value("unexpected_error", None, attempt["message"])
            if attempt["result"] != attempts[0]["result"]:
                self.check_value("concurrent_attempts_agree", attempts[0]["result"], attempt["result"])
        return attempts[0]["result"]

    def execute_statement(self, sql: str, send_count: int = 1) -> list[list]:
        complete = partial(self.complete_request, sql, self.create_statement(sql))
        result = complete()
        for _ in range(send_count - 1):
            self.check_value("repeated_row_count", result, complete())
        return result

    def ingest_rows(self, table_name: str, columns: dict[str, Sequence]) -> None:
        rows = pyarrow.table(columns)
        self.complete_request(f"ingest {len(rows)} rows into {table_name}", self.create_ingest(table_name, rows))

    def record_query(self, sql: str) -> Event:
        """Returns the address, start, end and rows of the attempt that succeeded."""
        (attempt,) = self.send_request(sql, lambda node, timeout_seconds: node.run_statement(sql, timeout_seconds))
        self.check_outcome(attempt, ("ok",))
        return {key: attempt[key] for key in ("address", "start", "end")} | {"rows": attempt["result"]}

    def run_query(self, sql: str) -> list[list]:
        return self.complete_request(sql, lambda node, timeout_seconds: node.run_statement(sql, timeout_seconds), 1)
