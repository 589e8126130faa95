"""The skewed load of one tenant."""

import itertools
import random
import threading
from collections import deque
from functools import partial

from connection import Connection
from model import KEY_STRIDE, Event
from recorder import QUERY_TIMEOUT_SECONDS, Recorder, repeat_action, run_request

# A single-shard table allows the exact snapshot check. The wide one exceeds the stream's flow control window.
# The large one has several runs and stored visibility bitmaps.
PROFILES: dict[str, Event] = {
    "single": {"shard_count": 1, "writer_count": 2, "key_count": 3000, "payload_length": 32, "max_batch_rows": 120},
    "sharded": {"shard_count": 8, "writer_count": 3, "key_count": 20_000, "payload_length": 64, "max_batch_rows": 400},
    "large": {"shard_count": 1, "writer_count": 2, "key_count": 300_000, "payload_length": 16, "max_batch_rows": 1500},
    "wide": {"shard_count": 1, "writer_count": 1, "key_count": 60_000, "payload_length": 1024, "max_batch_rows": 300},
}
INCREMENT_WRITER_COUNT = 3


class Workload:
    def __init__(self, recorder: Recorder, other_tenant: str, is_stopped: threading.Event) -> None:
        self.recorder = recorder
        self.header = recorder.header
        self.other_tenant = other_tenant
        self.is_stopped = is_stopped
        self.acknowledged_writes: deque[Event] = deque(maxlen=3000)
        self.probe_numbers = itertools.count(1)
        self.anonymous_connection = Connection(recorder.connections[0].address, "unknown-token")

    def create_tables(self) -> None:
        for table_name, columns, shard_count in (
            ("items", "row_version BIGINT, counter BIGINT, payload VARCHAR", self.header["shard_count"]),
            ("counters", "counter BIGINT", 2),
            (f"probes_{self.header['tenant']}", "counter BIGINT", 2),
        ):
            self.recorder.execute_statement(
                f"CREATE TABLE IF NOT EXISTS {table_name} (id BIGINT, {columns}, PRIMARY KEY (id))"
                f" WITH (shard_count = {shard_count})"
            )
        self.recorder.execute_statement("INSERT INTO counters VALUES (0, 0), (1, 0)", ("setup", 1))

    def draw_key(self, writer: int) -> int:
        """A fifth of the draws fall on 1% of the keys."""
        return writer * KEY_STRIDE + int(self.header["key_count"] * random.random() ** 3)

    def draw_range(self, writer: int, max_key_count: int) -> Event:
        first_key = self.draw_key(writer)
        last_key = min(first_key + random.randrange(max_key_count), self.recorder.get_key_range(writer)["last_key"])
        return {"writer": writer, "first_key": first_key, "last_key": last_key}

    def draw_write(self, writer: int, batch: int) -> Event:
        if writer >= self.header["writer_count"]:
            return {"operation": "increment", "key": int(random.random() < 0.1)}
        operation = random.choices(("ingest", "update", "delete"), (80, 14, 6))[0]
        if operation == "ingest":
            row_count = random.randint(1, self.header["max_batch_rows"])
            rows = [(self.draw_key(writer), random.random() < 0.2) for _ in range(row_count)]
            return {"operation": operation, "rows": rows}
        minimum_version = random.choice((0, max(0, batch - 50)))
        return self.draw_range(writer, 60) | {"operation": operation, "minimum_version": minimum_version}

    def run_writer(self, writer: int) -> None:
        for batch in itertools.count(1):
            write = self.draw_write(writer, batch) | {"writer": writer, "batch": batch}
            if not self.recorder.record_write(write):
                return
            self.acknowledged_writes.append(write)
            if self.is_stopped.wait(random.uniform(0, 0.3 if write["operation"] == "increment" else 0.08)):
                return

    def send_duplicate(self) -> None:
        if self.acknowledged_writes:
            age = int(len(self.acknowledged_writes) * random.random() ** 4)
            self.recorder.record_duplicate(self.acknowledged_writes[-1 - age])

    def send_query(self, connection: Connection) -> None:
        writer = random.randrange(self.header["writer_count"])
        kind = random.choices(("lookup", "scan", "aggregate", "counter"), (50, 25, 15, 10))[0]
        if kind == "lookup":
            keys = sorted({self.draw_key(writer) for _ in range(random.randint(1, 12))})
            self.recorder.record_scan(connection, {"purpose": kind, "writer": writer, "keys": keys})
        elif kind == "scan":
            options = {"is_ordered": random.random() < 0.5, "minimum_counter": int(random.random() < 0.25)}
            self.recorder.record_scan(connection, self.draw_range(writer, 600) | options | {"purpose": kind})
        elif kind == "aggregate":
            self.recorder.record_aggregate(connection, writer)
        else:
            self.recorder.record_counter(connection)

    def send_slow_scan(self) -> None:
        scan = self.recorder.get_key_range(random.randrange(self.header["writer_count"]))
        scan |= {"purpose": "slow_scan", "is_ordered": random.random() < 0.5}
        self.recorder.record_scan(random.choice(self.recorder.connections), scan, random.uniform(5, 30))

    def probe_isolation(self) -> None:
        for name, connection, table_name, expected in (
            (
                "other_tenant_table",
                random.choice(self.recorder.connections),
                f"probes_{self.other_tenant}",
                "not_found",
            ),
            ("unknown_token", self.anonymous_connection, "items", "unauthenticated"),
        ):
            sql = f"SELECT count(*) FROM {table_name}"
            send = partial(Connection.run_statement, sql=sql, timeout_seconds=QUERY_TIMEOUT_SECONDS)
            request = run_request(connection, send)
            if request["outcome"] != "unavailable":
                self.recorder.record_probe(name, expected, request["outcome"], request.get("message"))

    def probe_duplicates(self) -> None:
        """Repeats a producer's latest statement after another producer has changed the same key."""
        number = next(self.probe_numbers)
        table_name, execute = f"probes_{self.header['tenant']}", self.recorder.execute_statement
        insert, delete = (
            f"INSERT INTO {table_name} VALUES ({number}, 1)",
            f"DELETE FROM {table_name} WHERE id = {number}",
        )
        name, first, second, expected = (
            ("duplicate_of_empty_delete", delete, insert, [[1]])
            if number % 2
            else ("duplicate_insert", insert, delete, [])
        )
        execute(first, ("first", number))
        execute(second, ("second", number))
        self.is_stopped.wait(random.uniform(0, 6))
        execute(first, ("first", number))
        self.recorder.record_probe(name, expected, execute(f"SELECT counter FROM {table_name} WHERE id = {number}"))

    def run_load(self) -> None:
        """Returns when is_stopped is set and every request has ended."""
        writer_count = self.header["writer_count"] + INCREMENT_WRITER_COUNT
        tasks = [partial(self.run_writer, writer) for writer in range(writer_count)]
        # One reader per node keeps querying a node that is paused or partitioned.
        actions = [(partial(self.send_query, connection), 0.06) for connection in self.recorder.connections]
        actions += [(self.send_duplicate, 0.15), (self.send_slow_scan, 2), (self.probe_isolation, 2)]
        actions += [(self.probe_duplicates, 0.1)]
        self.recorder.run_tasks(tasks + [partial(repeat_action, *action, self.is_stopped) for action in actions])
