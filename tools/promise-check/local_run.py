"""Starts a cluster on this machine, records its clients under faults, and checks the records. Needs root, ip, tc and nft."""

import argparse
import json
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import LocalCluster
from local_faults import FAULTS
from model import Event

CHECKER = [sys.executable, "-B", Path(__file__).with_name("promise_check.py")]
# Record name -> command and tenant. The tenant bounded runs at the backlog bound.
CLIENTS = {
    "single": (["load", "--profile=single", "--other-tenant=sharded"], "single"),
    "sharded": (["load", "--profile=sharded", "--other-tenant=single"], "sharded"),
    "bounded-load": (["load", "--profile=sharded", "--other-tenant=single"], "bounded"),
    "bounded-statements": (["statements"], "bounded"),
    "statements": (["statements"], "statements"),
    "monitor": (["monitor"], "sharded"),
}
# SIGTERM ends the clients before this time.
MAX_CLIENT_SECONDS = 86_400
PAUSE_SECONDS, RESUME_SECONDS = 30, 15


def start_client(cluster: LocalCluster, name: str, scenario_names: list[str] | None) -> subprocess.Popen:
    command, tenant = CLIENTS[name]
    options = [f"--tenant={tenant}", f"--token-file={cluster.directory / tenant}.token", *cluster.address_options]
    options += [f"--record={cluster.directory / name}.jsonl", f"--duration-seconds={MAX_CLIENT_SECONDS}"]
    if name == "monitor":
        options += [f"--executable={cluster.executable}", f"--secrets-file={cluster.secrets_file}"]
        options += [f"--store-endpoint={cluster.store_endpoints[0]}"]
    if name == "statements":
        options += [f"--executable={cluster.executable}", f"--admin-token-file={cluster.admin_token_file}"]
    if command == ["statements"]:
        options += [f"--postgres-address=127.0.0.1:{cluster.ports[node] + 2}" for node in cluster.nodes]
    if command == ["statements"] and scenario_names:
        options += ["--scenario", *scenario_names]
    return subprocess.Popen([*CHECKER, *command, *options])


def cycle_compaction(cluster: LocalCluster, is_stopped: threading.Event) -> None:
    while not is_stopped.wait(RESUME_SECONDS):
        cluster.run_admin_command("tenant", "pause-compaction", "bounded")
        is_stopped.wait(PAUSE_SECONDS)
        cluster.run_admin_command("tenant", "resume-compaction", "bounded")


def inject_fault(cluster: LocalCluster, name: str) -> Event:
    fault = FAULTS[name]
    process_names = fault.select_processes(cluster)
    event = {"name": name, "scope": fault.scope, "processes": process_names, "start": time.time()}
    fault.inject(cluster, process_names)
    event |= {"end": time.time(), "load_average": round(os.getloadavg()[0], 1)}
    cluster.wait_for_health(cluster.names)
    return event


def record_clients(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    for tenant in {tenant for _, tenant in CLIENTS.values()}:
        (cluster.directory / f"{tenant}.token").write_text(cluster.run_admin_command("tenant", "create", tenant))
    clients = {name: start_client(cluster, name, arguments.scenario) for name in CLIENTS}
    is_stopped = threading.Event()
    with ThreadPoolExecutor(1) as pool, (cluster.directory / "faults.jsonl").open("w") as fault_file:
        compaction_cycle = pool.submit(cycle_compaction, cluster, is_stopped)
        try:
            for name in [*arguments.fault, None]:
                time.sleep(arguments.interval_seconds)
                cluster.restart_exited_processes()
                if name:
                    line = json.dumps(inject_fault(cluster, name))
                    print(line, file=fault_file, flush=True)
                    print(line, file=sys.stderr)
        finally:
            is_stopped.set()
            for client in clients.values():
                client.terminate()
        compaction_cycle.result()
    cluster.failures += [f"client={name} failed" for name, client in clients.items() if client.wait()]
    cluster.restart_exited_processes()


def run_check(arguments: argparse.Namespace) -> int:
    os.umask(0o077)
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = arguments.output_directory.resolve()
    directory.mkdir(parents=True)
    node_flags = [f"--max-backlog-rows={arguments.max_backlog_rows}"] if arguments.max_backlog_rows else []
    cluster = LocalCluster(
        arguments.executable.resolve(), directory, arguments.node_count, arguments.node_memory_mib, node_flags
    )
    with cluster.run_processes():
        record_clients(cluster, arguments)
    records = [directory / f"{name}.jsonl" for name in CLIENTS]
    command = [*CHECKER, "check", *records, f"--faults={directory / 'faults.jsonl'}"]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    report |= {"passed": report["passed"] and not cluster.failures, "process_failures": cluster.failures}
    (directory / "report.json").write_text(json.dumps(report, indent=2))
    print(json.dumps({key: report[key] for key in ("passed", "violation_counts", "process_failures")}))
    return 0 if report["passed"] else 1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for data, logs, records and report.json")
    parser.add_argument("--executable", type=Path, default="bin/mergepool", help="the mergepool command")
    parser.add_argument("--node-count", type=int, default=4, help="storage nodes; default: 4")
    parser.add_argument("--node-memory-mib", type=int, default=2048, help="the machine size that each node assumes")
    parser.add_argument("--max-backlog-rows", type=int, help="the nodes' bound; 30000 makes one tenant reach it")
    parser.add_argument("--fault", nargs="*", choices=FAULTS, default=list(FAULTS), help="in order; default: all")
    parser.add_argument("--interval-seconds", type=float, default=15, help="before, between and after the faults")
    parser.add_argument("--scenario", nargs="+", help="the statement scenarios; default: all that the product promises")
    return parser.parse_args()


if __name__ == "__main__":
    sys.exit(run_check(parse_arguments()))
