"""Records a tenant's availability, the duration of its requested merges, and the contents of its live files."""

import itertools
import json
import subprocess
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import pyarrow
from connection import Connection
from model import Event
from pyarrow import fs, parquet
from recorder import RETRY_TIMEOUT_SECONDS, WRITE_TIMEOUT_SECONDS, Recorder, repeat_action, run_request

HEARTBEAT_SHARD_COUNT = 8
# Enough keys that every write includes every shard.
HEARTBEAT_ROWS = pyarrow.table({"id": range(64)})
HEARTBEAT_INTERVAL_SECONDS = 0.1
COMMAND_INTERVAL_SECONDS = 1.0


def open_bucket(endpoint: str, bucket: str, secrets_file: Path) -> fs.FileSystem:
    secrets = json.loads(secrets_file.read_text())
    store = fs.S3FileSystem(
        access_key=secrets["s3_access_key"],
        secret_key=secrets["s3_secret_key"],
        region="us-east-1",
        endpoint_override=endpoint,
        retry_strategy=fs.AwsStandardS3RetryStrategy(max_attempts=1),
    )
    return fs.SubTreeFileSystem(bucket, store)


class Monitor:
    def __init__(self, recorder: Recorder, executable: Path, token_file: Path, bucket: fs.FileSystem) -> None:
        self.recorder = recorder
        self.executable = executable
        self.bucket = bucket
        self.options = ["--tenant", recorder.header["tenant"], "--token-file", str(token_file)]
        self.options += [f"--address={connection.address}" for connection in recorder.connections]
        self.batch_numbers = itertools.count(1)
        self.recorded_object_keys: set[str] = set()

    def record_request(self, request_class: str, request: Event, is_response: bool) -> None:
        """Records a failed request too, so that the record explains each gap."""
        details = {"address": request["address"], "duration_seconds": round(request["end"] - request["start"], 3)}
        self.recorder.record_event(
            {"kind": "response" if is_response else "request_failure", "request_class": request_class}
            | details
            | {"time": time.time(), "message": request.get("message")}
        )

    def run_command(self, *arguments: str) -> str | None:
        """Returns the standard output of a mergepool command, or None if it fails or times out."""
        command = [self.executable, *arguments, *self.options]
        try:
            result = subprocess.run(command, capture_output=True, text=True, check=True, timeout=RETRY_TIMEOUT_SECONDS)
        except subprocess.SubprocessError as error:
            self.recorder.record_event({"kind": "command_failure", "time": time.time(), "message": str(error.stderr)})
            return None
        return result.stdout

    def probe_write(self, connection: Connection) -> None:
        request_id = (f"monitor-{connection.address}", next(self.batch_numbers))
        request = run_request(
            connection, lambda node: node.ingest_rows("heartbeats", HEARTBEAT_ROWS, WRITE_TIMEOUT_SECONDS, request_id)
        )
        # A refusal is the documented response at the backlog bound.
        self.record_request("write", request, request["outcome"] in ("ok", "refused"))

    def probe_query(self, connection: Connection) -> None:
        sql = "SELECT sum(id) FROM heartbeats"
        request = run_request(connection, lambda node: node.run_statement(sql, WRITE_TIMEOUT_SECONDS))
        self.record_request("query", request, request["outcome"] == "ok")

    def probe_merge(self) -> None:
        if self.run_command("compact", "--wait", "--table", "heartbeats") is not None:
            self.recorder.record_event({"kind": "response", "request_class": "merge", "time": time.time()})

    def sample_files(self) -> None:
        """Records the live files of the table items, and the _seq column of each base file when it first appears."""
        output = self.run_command("table", "files", "--format", "json", "--table", "items")
        if output is None:
            return
        files: list[Event] = json.loads(output)
        for file in files:
            if file["kind"] == "base" and file["object_key"] not in self.recorded_object_keys:
                try:
                    with self.bucket.open_input_file(file["object_key"]) as source:
                        file["sequences"] = parquet.ParquetFile(source).read(["_seq"])["_seq"].to_pylist()
                except OSError:
                    continue  # A merge has replaced the file, or the endpoint is unavailable.
                self.recorded_object_keys.add(file["object_key"])
        self.recorder.record_event({"kind": "files", "time": time.time(), "files": files})

    def run_probes(self, is_stopped: threading.Event) -> None:
        """Returns when is_stopped is set and every probe has ended."""
        self.recorder.execute_statement(
            "CREATE TABLE IF NOT EXISTS heartbeats (id BIGINT, PRIMARY KEY (id))"
            f" WITH (shard_count = {HEARTBEAT_SHARD_COUNT})"
        )

        def repeat_probe(request_class: str, probe: Callable[[], None], interval_seconds: float) -> None:
            repeat_action(probe, interval_seconds, is_stopped)
            self.recorder.record_event({"kind": "probe_end", "request_class": request_class, "time": time.time()})

        tasks = [
            partial(repeat_probe, "merge", self.probe_merge, COMMAND_INTERVAL_SECONDS),
            partial(repeat_action, self.sample_files, COMMAND_INTERVAL_SECONDS, is_stopped),
        ]
        for request_class, probe in (("write", self.probe_write), ("query", self.probe_query)):
            for connection in self.recorder.connections:
                tasks.append(
                    partial(repeat_probe, request_class, partial(probe, connection), HEARTBEAT_INTERVAL_SECONDS)
                )
        self.recorder.record_event({"kind": "start", "time": time.time()})
        self.recorder.run_tasks(tasks)
        self.recorder.record_event({"kind": "end", "time": time.time()})
