"""Scenarios in which statements on several shards must commit in one order with each other and with a feed."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from contention_scenarios import DEFINITION, WRITER_COUNT
from scenarios import count_steps, create_table, repeat_in_background
from statement_client import StatementClient

SHARD_COUNT, ROW_COUNT = 8, 64


def check_truncation_order(client: StatementClient, is_stopped: threading.Event) -> None:
    """Beside TRUNCATE, a query sees only whole and consecutive batches of a feed."""
    batch_numbers = itertools.count()
    with create_table(client, "truncated", DEFINITION, SHARD_COUNT) as table:

        def ingest_batch() -> None:
            number = next(batch_numbers)
            keys = range(number * ROW_COUNT, (number + 1) * ROW_COUNT)
            client.ingest_rows(table, {"id": keys, "counter": [number] * ROW_COUNT})

        def check_batches() -> None:
            sql = f"SELECT count(*) - coalesce(max(counter) - min(counter) + 1, 0) * {ROW_COUNT} FROM {table}"
            client.check_query("whole_batches_beside_truncation", sql, [(0,)])

        with repeat_in_background(ingest_batch, check_batches):
            for _ in count_steps(20, is_stopped):
                client.execute_statement(f"TRUNCATE {table}")
                is_stopped.wait(0.3)


def check_write_skew(client: StatementClient, is_stopped: threading.Event) -> None:
    """Concurrent statements that each set another row to the table's maximum plus 1 give consecutive values."""
    with create_table(client, "skew", DEFINITION, SHARD_COUNT) as table, ThreadPoolExecutor(WRITER_COUNT) as pool:
        keys = range(WRITER_COUNT)
        client.ingest_rows(table, {"id": keys, "counter": [0] * len(keys)})
        prefix = f"UPDATE {table} SET counter = (SELECT max(counter) + 1 FROM {table})"
        for step in count_steps(20, is_stopped):
            list(pool.map(client.execute_statement, [f"{prefix} WHERE id = {key}" for key in keys]))
            expected_rows = [(step * WRITER_COUNT - key,) for key in keys]
            client.check_query("no_write_skew", f"SELECT counter FROM {table}", expected_rows)


def check_feed_beside_update(client: StatementClient, is_stopped: threading.Event) -> None:
    """A feed and an UPDATE of its keys both complete, and the UPDATE brings back no row that the feed has replaced."""
    definition, fed_row_count = "(id BIGINT PRIMARY KEY, counter BIGINT, revision BIGINT)", ROW_COUNT // 2
    revisions = itertools.count()
    with create_table(client, "fed", definition, SHARD_COUNT) as table:

        def replace_rows(row_count: int = fed_row_count) -> None:
            revision = next(revisions)
            columns = {"id": range(row_count), "counter": [0] * row_count, "revision": [revision] * row_count}
            client.ingest_rows(table, columns)
            sql = f"SELECT count(*) FROM {table} WHERE revision = {revision}"
            client.check_query("fed_rows_beside_update", sql, [(row_count,)])

        replace_rows(ROW_COUNT)
        with repeat_in_background(replace_rows):
            for step in count_steps(30, is_stopped):
                result = client.execute_statement(f"UPDATE {table} SET counter = counter + 1")
                client.check_value("row_count", [[ROW_COUNT]], result)
                sql = f"SELECT count(DISTINCT counter) FROM {table} WHERE id < {fed_row_count}"
                client.check_query("one_order_of_feed_and_update", sql, [(1,)])
                sql = f"SELECT DISTINCT counter FROM {table} WHERE id >= {fed_row_count}"
                client.check_query("updated_rows_beside_feed", sql, [(step,)])
