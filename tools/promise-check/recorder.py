"""Sends requests for one tenant, and appends each request and its response to a JSON Lines record."""

import json
import random
import threading
import time
import traceback
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pyarrow
from connection import REQUEST_ERRORS, Connection, RequestId, classify_error
from model import KEY_STRIDE, Event, create_payload

WRITE_TIMEOUT_SECONDS = 4.0
LONG_WRITE_TIMEOUT_SECONDS = 40.0
QUERY_TIMEOUT_SECONDS = 3.0
SCAN_TIMEOUT_SECONDS = 120.0
RETRY_TIMEOUT_SECONDS = 300.0
RETRY_DELAY_SECONDS = 0.25


def run_request(connection: Connection, send: Callable[[Connection], list[list] | None]) -> Event:
    request: Event = {"address": connection.address, "start": time.monotonic(), "outcome": "ok"}
    try:
        request["result"] = send(connection)
    except REQUEST_ERRORS as error:
        request |= {"outcome": classify_error(error), "message": str(error)[:400]}
    return request | {"end": time.monotonic()}


def repeat_action(action: Callable[[], None], mean_interval_seconds: float, is_stopped: threading.Event) -> None:
    while not is_stopped.wait(random.uniform(0, 2 * mean_interval_seconds)):
        action()


class Recorder:
    """Thread-safe. Times come from this machine's monotonic clock, so one record needs one machine."""

    def __init__(self, header: Event, addresses: list[str], token: str, path: Path) -> None:
        self.header = header
        self.connections = [Connection(address, token) for address in addresses]
        self.file = path.open("a")
        self.lock = threading.Lock()

    def record_event(self, event: Event) -> None:
        line = json.dumps(event, separators=(",", ":"))
        with self.lock:
            print(line, file=self.file, flush=True)

    def retry_request(self, send: Callable[[Connection], list[list] | None]) -> list[Event]:
        """Repeats send on random nodes until it succeeds or RETRY_TIMEOUT_SECONDS pass. Returns every attempt."""
        attempts = [run_request(random.choice(self.connections), send)]
        while attempts[-1]["outcome"] != "ok" and time.monotonic() < attempts[0]["start"] + RETRY_TIMEOUT_SECONDS:
            time.sleep(RETRY_DELAY_SECONDS)
            attempts.append(run_request(random.choice(self.connections), send))
        return attempts

    def execute_statement(self, sql: str, request_id: RequestId | None = None) -> list[list]:
        attempt = self.retry_request(lambda node: node.run_statement(sql, WRITE_TIMEOUT_SECONDS, request_id))[-1]
        if attempt["outcome"] != "ok":
            raise TimeoutError(f"sql={sql!r} failed for {RETRY_TIMEOUT_SECONDS} s: {attempt}")
        return attempt["result"]

    def create_rows(self, write: Event) -> pyarrow.Table:
        keys, deleted_flags = zip(*write["rows"], strict=True)
        tenant, version, length = self.header["tenant"], write["batch"], self.header["payload_length"]
        columns = {
            "id": keys,
            "row_version": [version] * len(keys),
            "counter": [0] * len(keys),
            "payload": [create_payload(tenant, key, version, length) for key in keys],
            "_deleted": deleted_flags,
        }
        return pyarrow.table(columns)

    def send_write(self, connection: Connection, write: Event, timeout_seconds: float) -> list[list] | None:
        request_id = (f"writer-{write['writer']}", write["batch"])
        if write["operation"] == "ingest":
            return connection.ingest_rows("items", self.create_rows(write), timeout_seconds, request_id)
        if write["operation"] == "increment":
            sql = f"UPDATE counters SET counter = counter + 1 WHERE id = {write['key']}"
        else:
            prefix = "UPDATE items SET counter = counter + 1" if write["operation"] == "update" else "DELETE FROM items"
            sql = (
                f"{prefix} WHERE id BETWEEN {write['first_key']} AND {write['last_key']}"
                f" AND row_version >= {write['minimum_version']}"
            )
        return connection.run_statement(sql, timeout_seconds, request_id)

    def record_write(self, write: Event) -> bool:
        """Returns whether the write was acknowledged.

        3% of attempts time out early, so that a retry races them. 20% outlast a fault, and so receive the node's error.
        """

        def send(connection: Connection) -> list[list] | None:
            timeouts = (random.uniform(0.003, 0.03), LONG_WRITE_TIMEOUT_SECONDS, WRITE_TIMEOUT_SECONDS)
            return self.send_write(connection, write, random.choices(timeouts, (3, 20, 77))[0])

        attempts = self.retry_request(send)
        is_acknowledged = attempts[-1]["outcome"] == "ok"
        times = {"start": attempts[0]["start"], "end": attempts[-1]["end"]}
        self.record_event(write | times | {"kind": "write", "attempts": attempts, "is_acknowledged": is_acknowledged})
        return is_acknowledged

    def record_duplicate(self, write: Event) -> None:
        connection = random.choice(self.connections)
        request = run_request(connection, lambda node: self.send_write(node, write, WRITE_TIMEOUT_SECONDS))
        self.record_event(
            request | {"kind": "duplicate"} | {key: write[key] for key in ("writer", "batch", "operation")}
        )

    def record_scan(self, connection: Connection, scan: Event, stall_seconds: float = 0) -> bool:
        """Returns whether the scan completed. It stops reading for stall_seconds after the first batch."""
        scan = {"kind": "scan", "minimum_counter": 0, "is_ordered": False, "rows": []} | scan
        if "keys" in scan:
            predicate = f"id IN ({', '.join(map(str, scan['keys']))})"
        else:
            predicate = f"id BETWEEN {scan['first_key']} AND {scan['last_key']}"
        predicate += f" AND counter >= {scan['minimum_counter']}" if scan["minimum_counter"] else ""
        predicate += " ORDER BY id" if scan["is_ordered"] else ""
        sql = f"SELECT id, row_version, counter, payload FROM items WHERE {predicate}"
        is_long = scan["purpose"] in ("slow_scan", "final_scan")

        def send(node: Connection) -> None:
            for batch in node.stream_batches(sql, SCAN_TIMEOUT_SECONDS if is_long else QUERY_TIMEOUT_SECONDS):
                if batch.num_rows and "first_batch_time" not in scan:
                    scan["first_batch_time"] = time.monotonic()
                    time.sleep(stall_seconds)
                for *values, payload in zip(*(column.to_pylist() for column in batch.columns), strict=True):
                    scan["rows"].append([*values, zlib.crc32(payload.encode())])

        request = run_request(connection, send)
        self.record_event({"first_batch_time": request["end"]} | scan | request)
        return request["outcome"] == "ok"

    def record_totals(self, connection: Connection, query: Event, sql: str) -> None:
        def send(node: Connection) -> list[list]:
            return [[int(value or 0) for value in row] for row in node.run_statement(sql, QUERY_TIMEOUT_SECONDS)]

        request = run_request(connection, send)
        values = [value for row in request.pop("result", []) for value in row]
        self.record_event(query | request | {"values": values})

    def get_key_range(self, writer: int) -> Event:
        first_key = writer * KEY_STRIDE
        return {"writer": writer, "first_key": first_key, "last_key": first_key + self.header["key_count"] - 1}

    def record_aggregate(self, connection: Connection, writer: int) -> None:
        predicate = "id BETWEEN {first_key} AND {last_key}".format(**self.get_key_range(writer))
        sql = f"SELECT count(*), sum(row_version), sum(counter) FROM items WHERE {predicate}"
        self.record_totals(connection, {"kind": "aggregate", "writer": writer}, sql)

    def record_counter(self, connection: Connection) -> None:
        self.record_totals(connection, {"kind": "counter"}, "SELECT sum(counter) FROM counters")

    def record_probe(self, name: str, expected: object, actual: object, message: str | None = None) -> None:
        probe = {"kind": "probe", "name": name, "start": time.monotonic(), "message": message}
        self.record_event(probe | {"expected": expected, "actual": actual})

    def run_tasks(self, tasks: list[Callable[[], None]]) -> None:
        """Runs each task on its own thread until all have ended. An exception is recorded as a failed probe."""

        def run_task(task: Callable[[], None]) -> None:
            try:
                task()
            except Exception:
                self.record_probe("client_thread_completes", None, traceback.format_exc())

        with ThreadPoolExecutor(len(tasks)) as pool:
            futures = [pool.submit(run_task, task) for task in tasks]
            # Signal handlers run on this thread, but a signal that another thread receives does not wake it.
            while wait(futures, timeout=0.5).not_done:
                pass

    def record_final_state(self) -> None:
        """Reads every key through every node, and records a failure if a node does not answer."""
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        for connection in self.connections:
            for writer in range(self.header["writer_count"]):
                scan = self.get_key_range(writer) | {"purpose": "final_scan"}
                while not (is_complete := self.record_scan(connection, scan)) and time.monotonic() < deadline:
                    time.sleep(RETRY_DELAY_SECONDS)
                self.record_probe("final_scan_completes", True, is_complete)
                self.record_aggregate(connection, writer)
            self.record_counter(connection)
