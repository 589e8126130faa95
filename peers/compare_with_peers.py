#!/usr/bin/env python3
"""Time `mergepool bench merge` and the peers alternately on one CPU, and verify every output (Linux only).

Prints one JSON line per case. The exit status is 1 if any output is incorrect.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

from run_peers import add_peer_arguments, run_peer, select_peers
from verify_merge_output import find_mismatches

MERGEPOOL = Path(__file__).resolve().parent.parent / "bin" / "mergepool"
FASTEST_PEERS = "lz4/plain|(sort-lead|anti-join)/snappy/v2"
# A host's speed drifts within minutes, so a round of many peers repeats Mergepool between them.
PEERS_PER_MERGEPOOL_RUN = 6


def run_mergepool(case_directory: Path, converted_directory: str, cpu: int) -> dict[str, object]:
    with tempfile.TemporaryDirectory(prefix="merge-bench-") as work_directory:
        output_directory = Path(work_directory) / "output"
        report_path = Path(work_directory) / "report.json"
        command = [MERGEPOOL, "bench", "merge", case_directory, "--output-directory", output_directory]
        command += ["--converted-directory", converted_directory]
        subprocess.run(
            ["taskset", "--cpu-list", str(cpu), *command, "--report", report_path],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        return json.loads(report_path.read_text()) | {"mismatches": find_mismatches(case_directory, output_directory)}


def compare_case(case_directory: Path, arguments: argparse.Namespace, peers: dict) -> dict[str, object]:
    results = defaultdict(list)
    with tempfile.TemporaryDirectory(prefix="merge-inputs-") as converted_directory:
        for _ in range(arguments.rounds):
            for peer_index, (name, measure_peer) in enumerate(peers.items()):
                if peer_index % PEERS_PER_MERGEPOOL_RUN == 0:
                    results["mergepool"].append(run_mergepool(case_directory, converted_directory, arguments.cpu))
                results[name].append(run_peer(measure_peer, case_directory, arguments.cpu, arguments.repetitions))
    rates = {name: [result["rows_per_cpu_second"] for result in series] for name, series in results.items()}
    fastest_peer = max(peers, key=lambda name: statistics.median(rates[name]))
    return {
        "case": case_directory.name,
        "speedup": round(statistics.median(rates["mergepool"]) / statistics.median(rates[fastest_peer]), 2),
        "fastest_peer": fastest_peer,
        "rows_per_cpu_second": rates,
        "output_bytes": {name: series[-1]["output_bytes"] for name, series in results.items()},
        "mismatches": [
            f"{name}: {mismatch}"
            for name, series in results.items()
            for result in series
            for mismatch in result["mismatches"]
        ],
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case_directories", type=Path, nargs="+")
    parser.add_argument("--rounds", type=int, default=3, help="how often each peer is started")
    add_peer_arguments(parser, default_peers=FASTEST_PEERS)
    arguments = parser.parse_args()
    if arguments.rounds < 1:
        parser.error(f"--rounds must be at least 1, got {arguments.rounds}")
    peers = select_peers(parser, arguments)
    all_correct = True
    for case_directory in arguments.case_directories:
        comparison = compare_case(case_directory.resolve(), arguments, peers)
        print(json.dumps(comparison), flush=True)
        all_correct = all_correct and not comparison["mismatches"]
    return 0 if all_correct else 1


if __name__ == "__main__":
    sys.exit(main())
