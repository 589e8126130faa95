#!/usr/bin/env python3
"""Print one JSON line per interval with the resource use of a local cluster, until it stops."""

import argparse
import json
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Any

from pyarrow import fs

MERGEPOOL = Path(__file__).resolve().parent.parent / "bin" / "mergepool"
BUCKET = "mergepool"


def read_process(pid: int, data_directory: str | None) -> dict[str, int]:
    """Return the memory, thread, file descriptor and disk use of a process."""
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    disk_usage = subprocess.run(
        ["du", "-sm", data_directory or "/dev/null"], capture_output=True, text=True, check=False
    )
    return {
        "anonymous_mib": int(status["RssAnon"].split()[0]) // 1024,
        "resident_mib": int(status["VmRSS"].split()[0]) // 1024,
        "thread_count": int(status["Threads"]),
        "open_file_count": len(list(Path(f"/proc/{pid}/fd").iterdir())),
        "disk_mib": int(disk_usage.stdout.split()[0]),
    }


def run_command(data_directory: Path, *arguments: str) -> Any:
    """Return the JSON output of a mergepool command."""
    command = [str(MERGEPOOL), *arguments, "--data-directory", str(data_directory)]
    return json.loads(subprocess.run(command, capture_output=True, text=True, check=True).stdout)


def list_object_sizes(data_directory: Path) -> dict[str, int]:
    secrets = json.loads((data_directory / "secrets.json").read_text())
    servers = json.loads((data_directory / "cluster.json").read_text())["servers"]
    port = next(server["port"] for server in servers if server["role"] == "blob_server")
    store = fs.S3FileSystem(
        access_key=secrets["s3_access_key"],
        secret_key=secrets["s3_secret_key"],
        region="us-east-1",
        endpoint_override=f"http://127.0.0.1:{port}",
    )
    entries = store.get_file_info(fs.FileSelector(BUCKET, recursive=True))
    return {entry.path.removeprefix(f"{BUCKET}/"): entry.size for entry in entries if entry.is_file}


def read_bucket(data_directory: Path, tables: list[list[str]]) -> dict[str, int]:
    """Return the object count and bytes by kind. A data file is garbage if no manifest has it after the listing."""
    object_sizes = list_object_sizes(data_directory)
    live_keys = {
        file["object_key"]
        for tenant, table in tables
        for file in run_command(
            data_directory, "table", "files", "--format=json", f"--tenant={tenant}", f"--table={table}"
        )
    }
    totals: Counter[str] = Counter()
    for key, size in object_sizes.items():
        if key.endswith((".visibility", ".ledger")):
            kind = key.rpartition(".")[2]
        elif "/files/" in key:
            kind = "live_file" if key in live_keys else "garbage"
        else:
            kind = "manifest" if key.endswith("/manifest") else "wal" if "/wal/" in key else "other"
        totals.update({f"{kind}_count": 1, f"{kind}_bytes": size})
    return totals


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--interval-seconds", type=float, default=60)
    parser.add_argument(
        "--table",
        nargs=2,
        action="append",
        required=True,
        metavar=("TENANT", "TABLE"),
        help="repeat it for every table",
    )
    arguments = parser.parse_args()
    start_seconds = time.monotonic()
    while processes := run_command(arguments.data_directory, "cluster", "status", "--json")["processes"]:
        sample: dict[str, object] = {"second": round(time.monotonic() - start_seconds)}
        for process in processes:
            try:
                sample[process["name"]] = read_process(process["pid"], process["data_directory"])
            except (OSError, KeyError, IndexError):
                continue  # The process has just ended.
        try:
            sample["bucket"] = read_bucket(arguments.data_directory, arguments.table)
        except (OSError, subprocess.CalledProcessError) as error:
            sample["bucket_error"] = str(error)
        print(json.dumps(sample), flush=True)
        time.sleep(arguments.interval_seconds)


if __name__ == "__main__":
    main()
