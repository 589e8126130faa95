"""A client of the PostgreSQL protocol that sends each request once, to one storage node."""

import contextlib
import logging
import os
import socket
import threading
from collections import deque
from collections.abc import Callable, Iterator, Sequence

import psycopg
from connection import ClassifiedError, RequestId

CONNECT_TIMEOUT_SECONDS = 5
# From docs/postgres.md. None is a lost connection. Any other SQLSTATE is unexpected.
OUTCOMES_BY_SQL_STATE = {
    "40001": "conflict",
    "53000": "refused",
    "57P01": "refused",
    "58000": "refused",
    "40003": "unavailable",
    None: "unavailable",
}

# It warns about each pipeline whose connection is lost.
logging.getLogger("psycopg").setLevel(logging.ERROR)

# Sends one write, and returns the row count of each statement.
Write = Callable[[psycopg.Connection], list[int]]


class UncommittedError(Exception):
    """Its cause ended a transaction block before COMMIT was sent."""


def classify_postgres_error(error: psycopg.Error, may_be_committed: bool) -> ClassifiedError:
    is_client_error = error.sqlstate is None and not isinstance(error, psycopg.OperationalError)
    outcome = "unexpected" if is_client_error else OUTCOMES_BY_SQL_STATE.get(error.sqlstate, "unexpected")
    if outcome == "unavailable" and not may_be_committed:
        outcome = "refused"
    return ClassifiedError(outcome, f"sql_state={error.sqlstate}: {error}")


@contextlib.contextmanager
def disconnect_at_timeout(session: psycopg.Connection, timeout_seconds: float) -> Iterator[None]:
    """psycopg has no client-side timeout. The node sees the same as from a client that has crashed."""

    def disconnect() -> None:
        with contextlib.suppress(OSError):
            duplicate.shutdown(socket.SHUT_RDWR)

    with socket.socket(fileno=os.dup(session.fileno())) as duplicate:
        timer = threading.Timer(timeout_seconds, disconnect)
        timer.start()
        try:
            yield
        finally:
            timer.cancel()
            timer.join()


def send_query_string(statements: Sequence[str], session: psycopg.Connection) -> list[int]:
    return [result.rowcount for result in session.execute("; ".join(statements), prepare=False).results()]


def send_batch(statements: Sequence[str], session: psycopg.Connection) -> list[int]:
    """Uses the extended protocol, with one Sync message after the last statement."""
    with session.pipeline():
        cursors = [session.execute(sql) for sql in statements]
    return [cursor.rowcount for cursor in cursors]


def send_block(write: Write, session: psycopg.Connection, final_statement: str = "COMMIT") -> list[int]:
    try:
        session.execute("BEGIN")
        row_counts = write(session)
    except psycopg.Error as error:
        raise UncommittedError from error
    session.execute(final_statement)
    return row_counts


def send_statements(statements: Sequence[str], session: psycopg.Connection) -> list[int]:
    return [session.execute(sql).rowcount for sql in statements]


def send_copy(table_names: Sequence[str], rows: Sequence[dict], session: psycopg.Connection) -> list[int]:
    row_counts = []
    for table_name in table_names:
        cursor = session.cursor()
        with cursor.copy(f"COPY {table_name} ({', '.join(rows[0])}) FROM STDIN") as copy:
            for row in rows:
                copy.write_row(tuple(row.values()))
        row_counts.append(cursor.rowcount)
    return row_counts


class PostgresConnection:
    """Thread-safe. Sessions are reused until their first error. Methods raise ClassifiedError."""

    def __init__(self, address: str, token: str) -> None:
        self.address = address
        self.token = token
        self.idle_sessions: deque[psycopg.Connection] = deque()

    def acquire_session(self) -> psycopg.Connection:
        with contextlib.suppress(IndexError):
            return self.idle_sessions.pop()
        uri = f"postgresql://client@{self.address}/mergepool?connect_timeout={CONNECT_TIMEOUT_SECONDS}"
        try:
            return psycopg.connect(uri, password=self.token, autocommit=True)
        except psycopg.Error as error:
            # libpq reports no SQLSTATE for a failed connection attempt.
            outcome = "unauthenticated" if "token" in str(error).lower() else "refused"
            raise ClassifiedError(outcome, str(error)) from error

    def run_in_session(self, action: Callable[[psycopg.Connection], list], timeout_seconds: float) -> list:
        session = self.acquire_session()
        try:
            with disconnect_at_timeout(session, timeout_seconds):
                result = action(session)
        except (psycopg.Error, UncommittedError) as error:
            session.close()
            if isinstance(error, UncommittedError):
                raise classify_postgres_error(error.__cause__, may_be_committed=False) from error
            raise classify_postgres_error(error, may_be_committed=True) from error
        self.idle_sessions.append(session)
        return result

    def run_statement(self, sql: str, timeout_seconds: float, request_id: RequestId | None = None) -> list[list]:
        """Runs a query. The protocol has no request ids."""
        assert request_id is None
        return self.run_in_session(lambda session: list(map(list, session.execute(sql))), timeout_seconds)
