"""Scenarios whose expected results are known while they run. Each round has its own tables."""

import contextlib
import datetime
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pyarrow
from connection import Connection
from model import Event
from recorder import (
    LONG_WRITE_TIMEOUT_SECONDS,
    RETRY_TIMEOUT_SECONDS,
    repeat_action,
    run_request,
)
from statement_client import StatementClient

PRODUCER_COUNT = 21_000


@contextlib.contextmanager
def create_table(
    client: StatementClient, prefix: str, definition: str, shard_count: int, options: str = ""
) -> Iterator[str]:
    """Yields the table's name. After a violation the table is kept for inspection."""
    table_name = f"{prefix}_{client.round_id}"
    client.execute_statement(
        f"CREATE TABLE IF NOT EXISTS {table_name} {definition} WITH (shard_count = {shard_count}{options})"
    )
    yield table_name
    client.execute_statement(f"DROP TABLE IF EXISTS {table_name}")


@contextlib.contextmanager
def repeat_in_background(*actions: Callable[[], None]) -> Iterator[None]:
    is_stopped = threading.Event()
    with ThreadPoolExecutor(len(actions)) as pool:
        futures = [pool.submit(repeat_action, action, 0.02, is_stopped) for action in actions]
        try:
            yield
        finally:
            is_stopped.set()
    for future in futures:
        future.result()


def count_steps(step_count: int, is_stopped: threading.Event) -> Iterator[int]:
    return itertools.takewhile(lambda _: not is_stopped.is_set(), range(1, step_count + 1))


def check_time_keys(client: StatementClient, is_stopped: threading.Event) -> None:
    """All attempts of an INSERT with now() in the key must store the same keys."""
    definition = "(created TIMESTAMP, id BIGINT, PRIMARY KEY (created, id))"
    with create_table(client, "timed", definition, 8) as table:
        for step in count_steps(50, is_stopped):
            values = ", ".join(f"(now(), {step * 100 + index})" for index in range(100))
            client.execute_statement(f"INSERT INTO {table} VALUES {values}", send_count=3)
            sql = f"SELECT count(*), count(DISTINCT id), count(DISTINCT created) FROM {table}"
            client.check_query("time_in_key", sql, [(step * 100, step * 100, step)])
            numbers = client.complete_request(
                "GetLastBatchNumber", lambda node, limit: node.get_last_batch_numbers(client.round_id, table, limit)
            )
            # Batch 1 created the table.
            client.check_value("last_batch_number", [[step + 1]], numbers)


def check_anonymous_updates(client: StatementClient, is_stopped: threading.Event) -> None:
    """An UPDATE without a request id applies at most once while the table of its subquery is replaced."""
    definition = "(id BIGINT PRIMARY KEY, counter BIGINT)"
    with create_table(client, "updated", definition, 8) as table, create_table(client, "other", definition, 1) as other:

        def recreate_table() -> None:
            client.execute_statement(f"DROP TABLE IF EXISTS {other}")
            client.execute_statement(f"CREATE TABLE IF NOT EXISTS {other} {definition} WITH (shard_count = 1)")
            time.sleep(random.random())

        with repeat_in_background(recreate_table):
            for step in count_steps(100, is_stopped):
                keys = range(step * 20, step * 20 + 20)
                client.ingest_rows(table, {"id": keys, "counter": [0] * len(keys)})
                condition = f"id BETWEEN {keys[0]} AND {keys[-1]}"
                sql = f"UPDATE {table} SET counter = counter + 1 WHERE {condition}"
                sql += f" AND id NOT IN (SELECT id FROM {other})"
                attempt = run_request(
                    random.choice(client.connections),
                    lambda node, sql=sql: node.run_statement(sql, LONG_WRITE_TIMEOUT_SECONDS),
                )
                client.recent_requests.append(f"{sql} {attempt}")
                allowed = {"ok": "1", "unavailable": "0, 1"}.get(attempt["outcome"], "0")
                query = f"SELECT count(*) FROM {table} WHERE {condition} AND counter IN ({allowed})"
                client.check_query("anonymous_update", query, [(len(keys),)])


def check_many_producers(client: StatementClient, is_stopped: threading.Event) -> None:
    """A repeat is recognized after up to PRODUCER_COUNT newer producers, so it does not revive its deleted row."""
    with create_table(client, "producers", "(id BIGINT PRIMARY KEY)", 1) as table, ThreadPoolExecutor(32) as pool:

        def write_key(key: int) -> None:
            request = client.create_ingest(table, pyarrow.table({"id": [key]}), (f"{client.round_id}-{key}", 1))
            client.complete_request(f"ingest id={key} into {table}", request, 1)

        for step in count_steps(PRODUCER_COUNT // 1000 + 1, is_stopped):
            list(pool.map(write_key, range((step - 1) * 1000, step * 1000)))
            client.check_value("new_producers", [[1000]], client.execute_statement(f"DELETE FROM {table}"))
            list(pool.map(write_key, [0, *random.sample(range(step * 1000), 100)]))
            client.check_query("repeat_of_old_producer", f"SELECT id FROM {table}", [])


def check_large_statements(client: StatementClient, is_stopped: threading.Event) -> None:
    """Statements of 40 MB are applied exactly once."""
    definition, row_count = "(id BIGINT PRIMARY KEY, counter BIGINT, payload VARCHAR)", 5000
    with create_table(client, "large", definition, random.randint(1, 2)) as table:
        for first_key in range(0, row_count, 500):
            keys = range(first_key, first_key + 500)
            payloads = [f"{key:08}" * 1000 for key in keys]
            client.ingest_rows(table, {"id": keys, "counter": [0] * len(keys), "payload": payloads})
        statements = (
            f"UPDATE {table} SET counter = counter + 1",
            f"INSERT INTO {table} SELECT id, counter + 1, payload FROM {table}",
        )
        for step in count_steps(10, is_stopped):
            client.check_value("row_count", [[row_count]], client.execute_statement(random.choice(statements), 2))
            sql = f"SELECT counter, count(*), sum(length(payload)) FROM {table} GROUP BY counter"
            client.check_query("large_statement", sql, [(step, row_count, row_count * 8000)])
            is_stopped.wait(5)


def check_concurrent_removal(client: StatementClient, is_stopped: threading.Event) -> None:
    """TRUNCATE and DROP PARTITION remove each batch acknowledged before them, and no batch sent after them."""
    definition = "(part INT, batch BIGINT, id BIGINT, PRIMARY KEY (batch, id, part)) PARTITION BY (part)"
    batch_numbers = itertools.count()
    write_times: dict[int, tuple[float, float]] = {}
    removal_times = dict.fromkeys((0, 1), (0.0, 0.0))
    with create_table(client, "removal", definition, random.choice((1, 4))) as table:

        def write_batch() -> None:
            batch, start = next(batch_numbers), time.monotonic()
            client.ingest_rows(table, {"part": [0, 1] * 50, "batch": [batch] * 100, "id": range(100)})
            write_times[batch] = (start, time.monotonic())

        with repeat_in_background(write_batch, write_batch):
            for _ in count_steps(30, is_stopped):
                parts = random.choices(((0,), (1,), (0, 1)), (6, 1, 1))[0]
                sql = f"ALTER TABLE {table} DROP PARTITION (part = {parts[0]})"
                sql = f"TRUNCATE {table}" if len(parts) == 2 else sql
                request, start = client.create_statement(sql), time.monotonic()
                client.complete_request(sql, request)
                removal_times |= dict.fromkeys(parts, (start, time.monotonic()))
                is_stopped.wait(random.uniform(0, 3))
                client.complete_request(f"repeat {sql}", request)
                acknowledged_writes = write_times.copy()
                rows = client.run_query(f"SELECT batch, part, count(*) FROM {table} GROUP BY batch, part")
                row_counts = {(batch, part): row_count for batch, part, row_count in rows}
                errors = []
                for (batch, (start, end)), part in itertools.product(acknowledged_writes.items(), removal_times):
                    row_count, (removal_start, removal_end) = row_counts.get((batch, part), 0), removal_times[part]
                    if (end < removal_start and row_count) or (start > removal_end and row_count != 50):
                        errors.append(f"batch={batch}, part={part}, row_count={row_count}")
                client.check_value("concurrent_removal", [], errors[:10])


def check_concurrent_alteration(client: StatementClient, is_stopped: threading.Event) -> None:
    """An UPDATE keeps a column that was added while it ran, and a reused column name starts as NULL."""
    increment_counts = itertools.count(1)
    with create_table(client, "altered", "(id BIGINT PRIMARY KEY, counter BIGINT)", random.choice((1, 4))) as table:

        def increment_counters() -> None:
            client.execute_statement(f"UPDATE {table} SET counter = counter + 1")
            sql = f"SELECT counter, count(*) FROM {table} GROUP BY counter"
            client.check_query("update_during_alteration", sql, [(next(increment_counts), 200)])

        client.ingest_rows(table, {"id": range(200), "counter": [0] * 200})
        with repeat_in_background(increment_counters):
            for step in count_steps(20, is_stopped):
                sql = f"SELECT added, count(*) FROM {table} GROUP BY added"
                column_type, value = random.choice((("BIGINT", step), ("VARCHAR", str(step))))
                client.execute_statement(f"ALTER TABLE {table} ADD COLUMN added {column_type}")
                client.check_query("added_column_is_null", sql, [(None, 200)])
                client.execute_statement(f"UPDATE {table} SET added = {value!r}")
                is_stopped.wait(random.uniform(0, 2))
                client.check_query("added_column_is_kept", sql, [(value, 200)])
                client.execute_statement(f"ALTER TABLE {table} DROP COLUMN added")


def check_reused_names(client: StatementClient, is_stopped: threading.Event) -> None:
    """Once a name has a new table or column, no node reads or writes the old one, even while it is partitioned."""
    definition = "(id BIGINT PRIMARY KEY, amount BIGINT)"
    with create_table(client, "reused", definition, 1) as table, ThreadPoolExecutor(len(client.connections)) as pool:

        def send_once(connection: Connection, sql: str) -> Event:
            attempt = run_request(connection, lambda node: node.run_statement(sql, timeout_seconds=1))
            client.recent_requests.append(f"{time.time():.3f} {sql} {attempt}")
            return attempt

        replacements = {
            "column": (f"ALTER TABLE {table} DROP COLUMN amount", f"ALTER TABLE {table} ADD COLUMN amount BIGINT"),
            "table": (
                f"DROP TABLE IF EXISTS {table}_old",
                f"ALTER TABLE {table} RENAME TO {table}_old",
                f"CREATE TABLE {table} {definition} WITH (shard_count = 1)",
            ),
        }
        rows: list[list[int]] = []
        for step in count_steps(30, is_stopped):
            kind = random.choice(list(replacements))
            for sql in replacements[kind]:
                # A long timeout on a partitioned node would last until the partition ends.
                request = client.create_statement(sql)
                client.complete_request(sql, lambda node, limit, request=request: request(node, limit / 8), 1)
            query = f"SELECT id, amount FROM {table}"
            for attempt in list(pool.map(send_once, client.connections, itertools.repeat(query))):
                if attempt["outcome"] == "ok":
                    client.check_value(f"read_of_reused_{kind}", [], [row for row in rows if row in attempt["result"]])
            rows = [[index, step] for index in range(len(client.connections))]
            statements = [f"INSERT INTO {table} VALUES {tuple(row)}" for row in rows]
            attempts = pool.map(send_once, client.connections, statements)
            rows = [row for row, attempt in zip(rows, attempts, strict=True) if attempt["outcome"] == "ok"]
            actual_rows = client.run_query(query)
            client.check_value(f"write_to_reused_{kind}", [], [row for row in rows if row not in actual_rows])


def check_retention(client: StatementClient, is_stopped: threading.Event) -> None:
    """Shortening the retention period removes the expired days and no other. No row is within 4 days of a limit."""
    today = datetime.datetime.now(datetime.UTC).date()
    definition = "(created DATE, id BIGINT, age INT, PRIMARY KEY (created, id)) PARTITION BY (created)"
    with create_table(client, "retained", definition, 3) as table:
        ages = [5, 15, 25, 35] * 200
        days = [today - datetime.timedelta(days=age) for age in ages]
        client.ingest_rows(table, {"created": days, "id": range(len(ages)), "age": ages})
        for step in count_steps(3, is_stopped):
            retention_days, deadline = 40 - 10 * step, time.monotonic() + RETRY_TIMEOUT_SECONDS
            client.execute_statement(f"ALTER TABLE {table} SET (retention_days = {retention_days})")
            sql = f"SELECT age, count(*) FROM {table} GROUP BY age"
            while any(age > retention_days for age, _ in client.run_query(sql)) and time.monotonic() < deadline:
                time.sleep(1)
            is_stopped.wait(random.uniform(0, 10))
            client.check_query("retention", sql, [(age, 200) for age in set(ages) if age < retention_days])


def check_versions(client: StatementClient, is_stopped: threading.Event) -> None:
    """Concurrent batches arrive in any order. For each key the highest version wins, and a tombstone wins a tie."""
    key = random.choice(("part, id", "id, part"))
    definition = f"(part INT, id BIGINT, revision BIGINT, amount BIGINT, PRIMARY KEY ({key})) PARTITION BY (part)"
    # (part, id) -> (version, is_deleted)
    states: dict[tuple[int, int], tuple[int, bool]] = {}
    with (
        create_table(client, "versioned", definition, random.choice((1, 3)), ", version_column = revision") as table,
        ThreadPoolExecutor() as pool,
    ):

        def write_rows(rows: list[tuple[int, int, int, bool]]) -> None:
            columns = dict(zip(("part", "id", "revision", "_deleted"), zip(*rows, strict=True), strict=True))
            client.ingest_rows(table, columns | {"amount": columns["revision"]})

        def draw_row(step: int) -> tuple[int, int, int, bool]:
            version = step - int(step * random.random() ** 2)
            return random.randrange(3), int(3000 * random.random() ** 2), version, random.random() < 0.3

        for step in count_steps(300, is_stopped):
            batches = [[draw_row(step) for _ in range(random.choice((5, 400)))] for _ in range(3)]
            list(pool.map(write_rows, batches))
            for row in itertools.chain(*batches):
                states[row[:2]] = max(states.get(row[:2], row[2:]), row[2:])
            if step % 7 == 0:
                client.execute_statement(f"DELETE FROM {table} WHERE id % 10 = {step % 10}")
                states |= {key: (state[0], True) for key, state in states.items() if key[1] % 10 == step % 10}
            if step % 23 == 0:
                client.execute_statement(f"ALTER TABLE {table} DROP PARTITION (part = {step % 2})")
                states = {key: state for key, state in states.items() if key[0] != step % 2}
            if step % 31 == 0:
                client.execute_statement(f"ALTER TABLE {table} ADD COLUMN added_{step} VARCHAR")
            rows = [(*key, version, version) for key, (version, is_deleted) in states.items() if not is_deleted]
            client.check_query("version_column", f"SELECT part, id, revision, amount FROM {table}", rows)
