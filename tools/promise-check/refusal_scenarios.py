"""Scenarios that send each write once. A repeat would hide what a refused write has changed."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow
from recorder import LONG_WRITE_TIMEOUT_SECONDS
from scenarios import count_steps, create_table
from statement_client import RETRIABLE_OUTCOMES, StatementClient

RANGE_COUNT = 10
RANGE_ROW_COUNT = 200
# docs/sql.md limits the bytes of a LIKE pattern between two % signs to 1,024.
INVALID_PATTERN = "%" + "a_" * 600 + "%"


def check_refused_range(client: StatementClient, table: str, keys: range, is_stopped: threading.Event) -> None:
    """Returns at the first unknown outcome, after which the rows of keys may change at any time."""
    condition = f"id BETWEEN {keys[0]} AND {keys[-1]}"
    counter = 0
    for _ in count_steps(30, is_stopped):
        valid_statements = (
            f"UPDATE {table} SET counter = counter + 1 WHERE {condition}",
            f"UPDATE {table} SET counter = {counter + 1} WHERE {condition}",
            f"INSERT INTO {table} SELECT id, counter + 1, pattern FROM {table} WHERE {condition}",
        )
        # Each is invalid for the last row only.
        invalid_statements = (
            f"UPDATE {table} SET counter = id + {2**63 - keys[-1]} WHERE {condition}",
            f"DELETE FROM {table} WHERE {condition} AND 'abc' LIKE pattern",
            f"UPDATE {table} SET counter = -1 WHERE {condition} AND 'abc' LIKE pattern",
        )
        is_valid = random.random() < 0.8
        sql = random.choice(valid_statements if is_valid else invalid_statements)
        attempt = client.send_once(
            sql, lambda node, limit, sql=sql: node.run_statement(sql, limit), LONG_WRITE_TIMEOUT_SECONDS
        )
        outcome = attempt["outcome"]
        if not is_valid and "invalid argument" in attempt.get("message", "").lower():
            outcome = "invalid"
        else:
            client.check_outcome(attempt, ("ok", *RETRIABLE_OUTCOMES) if is_valid else RETRIABLE_OUTCOMES)
        counter += outcome == "ok"
        maximum = counter + (is_valid and outcome == "unavailable")
        query = f"SELECT count(*) FROM {table} WHERE {condition} AND counter BETWEEN {counter} AND {maximum}"
        client.check_query(f"rows_after_{outcome}_write", query, [(len(keys),)])
        if outcome == "unavailable":
            return


def check_refused_writes(client: StatementClient, is_stopped: threading.Event) -> None:
    """A statement without a request id that gets RETRY_LATER or a final error has changed no row on any shard."""
    definition = "(id BIGINT PRIMARY KEY, counter BIGINT, pattern VARCHAR)"
    with create_table(client, "refused", definition, random.choice((1, 8))) as table, ThreadPoolExecutor(2) as pool:
        keys = range(1, RANGE_COUNT * RANGE_ROW_COUNT + 1)
        patterns = ["%" if key % RANGE_ROW_COUNT else INVALID_PATTERN for key in keys]
        client.ingest_rows(table, {"id": keys, "counter": [0] * len(keys), "pattern": patterns})
        ranges = [keys[start : start + RANGE_ROW_COUNT] for start in range(0, len(keys), RANGE_ROW_COUNT)]
        list(pool.map(lambda each: check_refused_range(client, table, each, is_stopped), ranges))


def check_refused_versions(client: StatementClient, is_stopped: threading.Event) -> None:
    """On one shard, a refused ingest stores no row, and does not suppress a concurrent row with a lower version."""
    definition, large_row_count = "(id BIGINT PRIMARY KEY, revision BIGINT)", 1000
    with (
        create_table(client, "suppressed", definition, 1, ", version_column = revision") as table,
        ThreadPoolExecutor(2) as pool,
    ):

        def ingest_once(keys: range, version: int) -> str:
            request = client.create_ingest(table, pyarrow.table({"id": keys, "revision": [version] * len(keys)}))
            attempt = client.send_once(f"ingest {keys=} {version=} into {table}", request, LONG_WRITE_TIMEOUT_SECONDS)
            client.check_outcome(attempt, ("ok", *RETRIABLE_OUTCOMES))
            return attempt["outcome"]

        for step in count_steps(100, is_stopped):
            keys = range(step * large_row_count, (step + 1) * large_row_count)
            large_outcome, small_outcome = pool.map(ingest_once, (keys, keys[:1]), (2, 1))
            if "unavailable" not in (large_outcome, small_outcome):
                expected = [(2, len(keys))] if large_outcome == "ok" else [(1, 1)] if small_outcome == "ok" else []
                sql = f"SELECT revision, count(*) FROM {table} WHERE id >= {keys[0]} GROUP BY revision"
                client.check_query(f"versions_after_{large_outcome}_ingest", sql, expected)
            is_stopped.wait(0.3)
