"""Runs one case of the log leader's deduplication index on a new cluster. Needs root, ip, nft and gcc.

An assertion fails on a violation, and RuntimeError means that the case could not produce its trigger.
"""

import argparse
import contextlib
import os
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow
from local_cluster import LocalCluster
from local_faults import erase_disks
from model import Event
from monitor import open_bucket
from pyarrow import fs
from recorder import WRITE_TIMEOUT_SECONDS, Recorder, run_request
from statement_client import RETRIABLE_OUTCOMES

# Above the 2,048 requests after which the leader writes an index checkpoint.
PRODUCER_COUNT = 3000
MAX_ATTEMPT_COUNT = 15
HOUR_SECONDS = 3600
MAX_CLOCK_STEP_COUNT = 8


def create_recorder(cluster: LocalCluster) -> Recorder:
    token = cluster.run_admin_command("tenant", "create", "shop").strip()
    return Recorder({}, [f"127.0.0.1:{cluster.ports[cluster.nodes[0]]}"], token, cluster.directory / "record.jsonl")


def list_keys(bucket: fs.FileSystem) -> list[str]:
    return [file.path for file in bucket.get_file_info(fs.FileSelector("", recursive=True)) if file.is_file]


def check_lost_runs(cluster: LocalCluster) -> None:
    """Without both copies of the index's runs, queries work, and a write that needs a run names it and stores nothing."""
    with cluster.run_processes(), ThreadPoolExecutor(32) as pool:
        recorder = create_recorder(cluster)

        def ingest_key(key: int) -> Event:
            """Returns the first attempt with a final outcome, or the last one."""
            rows, request_id = pyarrow.table({"id": [key]}), (f"producer-{key}", 1)
            for _ in range(MAX_ATTEMPT_COUNT):
                attempt = run_request(
                    recorder.connections[0],
                    lambda node: node.ingest_rows("orders", rows, WRITE_TIMEOUT_SECONDS, request_id),
                )
                if attempt["outcome"] not in RETRIABLE_OUTCOMES:
                    break
                time.sleep(1)
            return attempt

        recorder.execute_statement("CREATE TABLE IF NOT EXISTS orders (id BIGINT PRIMARY KEY)")
        if failures := [each for each in pool.map(ingest_key, range(PRODUCER_COUNT)) if each["outcome"] != "ok"]:
            raise RuntimeError(f"An ingest failed before the fault: {failures[0]}")
        recorder.execute_statement("DELETE FROM orders WHERE id = 0")
        time.sleep(5)
        bucket = open_bucket(cluster.store_endpoints[0], "mergepool", cluster.secrets_file)
        keys = list_keys(bucket)
        # The last two are the checkpoint and its copy, which the leader writes after their runs.
        if not (run_keys := sorted(key for key in keys if "/index/" in key)[:-2]):
            raise RuntimeError(f"The index has no run among keys={keys}")
        for key in run_keys:
            # pyarrow then fails to create a directory marker.
            with contextlib.suppress(OSError):
                bucket.delete_file(key)
        if remaining_keys := set(run_keys) & set(list_keys(bucket)):
            raise RuntimeError(f"{remaining_keys=} were not deleted")
        erase_disks(cluster, cluster.nodes)

        row_count = PRODUCER_COUNT - 1
        assert recorder.execute_statement("SELECT count(*) FROM orders") == [[row_count]]
        for key in (0, PRODUCER_COUNT):
            attempt = ingest_key(key)
            print(f"{key=}: {attempt.get('message', 'ok')}")
            assert attempt["outcome"] == "ok" or any(name in attempt["message"] for name in run_keys), attempt
            row_count += attempt["outcome"] == "ok" and key == PRODUCER_COUNT
            rows = recorder.execute_statement("SELECT count(*), min(id) FROM orders")
            assert rows == [[row_count, 1]], f"{rows=}, expected {row_count=} from id 1"


def check_expired_id(cluster: LocalCluster) -> None:
    """A repeat changes nothing for 23 hours. At any later time, it stores exactly the rows that it reports."""
    offset_file, library = cluster.directory / "clock_offset", cluster.directory / "clock_offset.so"
    offset_file.write_bytes(struct.pack("q", 0))
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("clock_offset.c")], check=True)
    os.environ.update(LD_PRELOAD=str(library), CLOCK_OFFSET_FILE=str(offset_file))
    with cluster.run_processes():
        recorder = create_recorder(cluster)

        def copy_rows() -> int:
            result = recorder.execute_statement("INSERT INTO target SELECT * FROM source", ("weekly", 1))
            rows = recorder.execute_statement("SELECT count(*) FROM target")
            assert result == rows, f"The statement reported {result=}, and the table has {rows=}"
            return rows[0][0]

        for table in ("source", "target"):
            recorder.execute_statement(f"CREATE TABLE IF NOT EXISTS {table} (id BIGINT PRIMARY KEY)")
        recorder.execute_statement("INSERT INTO source VALUES (1)")
        assert copy_rows() == 1
        recorder.execute_statement("INSERT INTO source VALUES (2), (3)")
        for step in range(MAX_CLOCK_STEP_COUNT):
            hour_count = 23 + 48 * step
            with offset_file.open("r+b") as file:
                file.write(struct.pack("q", hour_count * HOUR_SECONDS))
            time.sleep(10)
            cluster.restart_exited_processes()
            row_count = copy_rows()
            print(f"{hour_count=}: {row_count=}")
            assert row_count == 1 or (row_count == 3 and step > 0), f"{row_count=} at {hour_count=}"
            if row_count == 3:
                return
        raise RuntimeError(f"The request id has not expired at {hour_count=}")


CASES = {"lost-runs": check_lost_runs, "expired-id": check_expired_id}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("output_directory", type=Path, help="a new directory for data and logs")
    parser.add_argument("--executable", type=Path, default="bin/mergepool", help="the mergepool command")
    arguments = parser.parse_args()
    os.umask(0o077)
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    directory = arguments.output_directory.resolve()
    directory.mkdir(parents=True)
    CASES[arguments.case](LocalCluster(arguments.executable.resolve(), directory, 1, 2048, []))
    print("The case has passed.")
