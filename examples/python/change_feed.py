"""Applies the events of Debezium's PostgreSQL connector to a table with a version column.

Usage: MERGEPOOL_TOKEN=... python change_feed.py grpc://HOST:PORT EVENTS.jsonl

Each input line is the value of one event of the table customers (id, name), as Kafka Connect's JsonConverter writes
it. Events may be repeated and come in any order. docs/writing.md states what the source must ensure.
"""

import itertools
import json
import os
import sys
from collections.abc import Iterable, Iterator
from typing import Any

import pyarrow
from orders import Connection

BATCH_ROW_COUNT = 10_000
# A transaction that is open when the snapshot starts is not in it, but its changes have a lower source.lsn than the
# snapshot's rows. These must therefore lose to every change.
SNAPSHOT_VERSION = 0
ROW_SCHEMA = pyarrow.schema(
    {"id": pyarrow.int64(), "name": pyarrow.string(), "version": pyarrow.int64(), "_deleted": pyarrow.bool_()}
)


def convert_event(event: dict[str, Any]) -> dict[str, Any]:
    """Returns the row or tombstone for the payload of a change event."""
    match event["op"]:
        case "r":
            return {**event["after"], "version": SNAPSHOT_VERSION}
        case "c" | "u":
            return {**event["after"], "version": event["source"]["lsn"]}
        case "d":
            return {"id": event["before"]["id"], "version": event["source"]["lsn"], "_deleted": True}
    raise ValueError(f"op is {event['op']!r}; expected r, c, u or d")


def read_rows(lines: Iterable[str]) -> Iterator[dict[str, Any]]:
    for value in map(json.loads, lines):
        # A null value follows each delete event, for Kafka's log compaction.
        if value is not None:
            yield convert_event(value.get("payload", value))


def main() -> None:
    if len(sys.argv) != 3 or "MERGEPOOL_TOKEN" not in os.environ:
        sys.exit(__doc__)
    connection = Connection(sys.argv[1], os.environ["MERGEPOOL_TOKEN"])
    connection.run_statement(
        """CREATE TABLE IF NOT EXISTS customers (id BIGINT PRIMARY KEY, name VARCHAR, version BIGINT)
             WITH (version_column = version, tombstone_retention_days = 7)"""
    )
    with open(sys.argv[2], encoding="utf-8") as lines:
        rows = read_rows(lines)
        while batch := list(itertools.islice(rows, BATCH_ROW_COUNT)):
            connection.ingest_rows("customers", pyarrow.Table.from_pylist(batch, ROW_SCHEMA))


if __name__ == "__main__":
    main()
