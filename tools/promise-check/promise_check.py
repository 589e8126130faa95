"""Records what clients send and receive, and checks the record. See docs/internals/promise-check.md."""

import argparse
import gc
import json
import signal
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from checker import check_events
from model import Event
from monitor import Monitor, open_bucket
from monitor_checker import MAX_GAP_SECONDS, MonitorChecker
from postgres_connection import PostgresConnection
from recorder import Recorder
from scenario_registry import POSTGRES_SCENARIOS, SCENARIOS, TENANT_SCENARIOS, repeat_scenario
from workload import PROFILES, Workload


def create_recorder(arguments: argparse.Namespace, header: dict) -> Recorder:
    return Recorder(header, arguments.address, arguments.token_file.read_text().strip(), arguments.record)


def start_record(arguments: argparse.Namespace, header: Event) -> tuple[Recorder, threading.Event]:
    """Returns the recorder of a new record, and an event that a signal or the end of --duration-seconds sets."""
    if arguments.record.exists():
        sys.exit(f"--record {arguments.record} already exists")
    header = header | {"tenant": arguments.tenant, "unix_time_offset": time.time() - time.monotonic()}
    recorder = create_recorder(arguments, header)
    recorder.record_event(header)
    is_stopped = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGALRM):
        signal.signal(signal_number, lambda *_: is_stopped.set())
    signal.alarm(arguments.duration_seconds)
    return recorder, is_stopped


def record_load(arguments: argparse.Namespace) -> int:
    recorder, is_stopped = start_record(arguments, PROFILES[arguments.profile] | {"kind": "header"})
    workload = Workload(recorder, arguments.other_tenant, is_stopped)
    workload.create_tables()
    workload.run_load()
    recorder.record_final_state()
    return 0


def record_scenarios(arguments: argparse.Namespace) -> int:
    token = arguments.token_file.read_text().strip()
    connections = [PostgresConnection(address, token) for address in arguments.postgres_address]
    scenarios_by_name = SCENARIOS | {name: partial(each, connections) for name, each in POSTGRES_SCENARIOS.items()}
    names = arguments.scenario or list(scenarios_by_name)
    if not connections and (postgres_names := [name for name in names if name in POSTGRES_SCENARIOS]):
        sys.exit(f"--postgres-address is required for scenarios={postgres_names}")
    recorder, is_stopped = start_record(arguments, {"kind": "statements_header"})
    scenarios = [scenarios_by_name[name] for name in names]
    if arguments.admin_token_file:
        scenarios += [partial(check, arguments.executable, arguments.admin_token_file) for check in TENANT_SCENARIOS]
    recorder.run_tasks([partial(repeat_scenario, scenario, recorder, is_stopped) for scenario in scenarios])
    recorder.record_event({"kind": "end"})
    return 0


def record_probes(arguments: argparse.Namespace) -> int:
    bucket = open_bucket(arguments.store_endpoint, arguments.bucket, arguments.secrets_file)
    recorder, is_stopped = start_record(arguments, {"kind": "monitor_header"})
    Monitor(recorder, arguments.executable, arguments.token_file, bucket).run_probes(is_stopped)
    return 0


def read_events(path: Path) -> Iterator[Event]:
    with path.open() as lines:
        yield from map(json.loads, lines)


def record_final_state(arguments: argparse.Namespace) -> int:
    create_recorder(arguments, next(read_events(arguments.record))).record_final_state()
    return 0


def check_record(path: Path, faults: list[Event]) -> Event:
    # The reference copy has millions of objects and no cycles.
    gc.disable()
    if next(read_events(path))["kind"] == "monitor_header":
        return {"record": str(path)} | MonitorChecker(faults).check_events(read_events(path))
    return {"record": str(path)} | check_events(partial(read_events, path))


def check_records(arguments: argparse.Namespace) -> int:
    faults = list(read_events(arguments.faults)) if arguments.faults else []
    for fault in faults:
        if not {"name", "start", "end"} <= fault.keys() or fault.get("scope") not in MAX_GAP_SECONDS:
            sys.exit(f"--faults: expected name, start, end and a scope among {list(MAX_GAP_SECONDS)}: fault={fault}")
    with ProcessPoolExecutor() as pool:
        reports = list(pool.map(partial(check_record, faults=faults), arguments.records))
    totals = {key: sum((report[key] for report in reports), Counter()) for key in ("counts", "violation_counts")}
    print(json.dumps({"passed": not totals["violation_counts"], **totals, "records": reports}))
    return 1 if totals["violation_counts"] else 0


def parse_arguments() -> argparse.Namespace:
    client = argparse.ArgumentParser(add_help=False)
    client.add_argument("--address", action="append", required=True, help="HOST:PORT; repeat it for each storage node")
    client.add_argument("--token-file", type=Path, required=True, help="the tenant's bearer token")
    client.add_argument("--record", type=Path, required=True, help="the JSON Lines record")
    new_record = argparse.ArgumentParser(add_help=False, parents=[client])
    new_record.add_argument("--tenant", required=True, help="the token's tenant: letters, digits and underscores")
    new_record.add_argument("--duration-seconds", type=int, default=60, help="SIGTERM ends the record earlier")
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    load = commands.add_parser("load", parents=[new_record], help="run and record one new tenant's load")
    load.add_argument("--other-tenant", required=True, help="a tenant of another load, whose tables must be invisible")
    load.add_argument("--profile", choices=PROFILES, default="sharded")
    load.set_defaults(run_command=record_load)

    statements = commands.add_parser("statements", parents=[new_record], help="run and record statement scenarios")
    statements.add_argument(
        "--scenario",
        nargs="+",
        choices=[*SCENARIOS, *POSTGRES_SCENARIOS],
        help="one thread for each; default: all that the product promises",
    )
    statements.add_argument(
        "--postgres-address", action="append", default=[], help="HOST:PORT; repeat it for each storage node"
    )
    statements.add_argument("--admin-token-file", type=Path, help="adds the scenarios that create and delete tenants")
    statements.add_argument("--executable", type=Path, default="bin/mergepool", help="the mergepool command")
    statements.set_defaults(run_command=record_scenarios)

    monitor = commands.add_parser("monitor", parents=[new_record], help="probe a tenant while its load runs")
    monitor.add_argument("--executable", type=Path, required=True, help="the mergepool command")
    monitor.add_argument("--store-endpoint", required=True, help="the URL of one blob server")
    monitor.add_argument("--bucket", default="mergepool")
    monitor.add_argument("--secrets-file", type=Path, required=True, help="has the bucket's access key")
    monitor.set_defaults(run_command=record_probes)

    rescan = commands.add_parser("rescan", parents=[client], help="append a read of every key to a finished record")
    rescan.set_defaults(run_command=record_final_state)

    check = commands.add_parser("check", help="print a JSON report, and exit with 1 on a violation")
    check.add_argument("records", type=Path, nargs="+")
    check.add_argument("--faults", type=Path, help="JSON Lines: each fault's name, scope, and Unix start and end")
    check.set_defaults(run_command=check_records)
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(parsed_arguments.run_command(parsed_arguments))
