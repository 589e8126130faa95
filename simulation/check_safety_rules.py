#!/usr/bin/env python3
"""Removes each rule in safety-rules.toml from a copy of its source and expects the simulation to fail.

Prints a Markdown table. Exits with 1 if the simulation passes without some rule.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
RUN_SCRIPT = ROOT / "simulation/run"
RULES_FILE = ROOT / "simulation/safety-rules.toml"


def apply_edits(edits: list[list[str]], output_directory: Path) -> None:
    for class_name, old_text, new_text in edits:
        copy = output_directory / f"{class_name}.java"
        (original,) = ROOT.glob(f"*/src/main/**/{copy.name}")
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", old_text)))
        source, match_count = re.subn(pattern, new_text, (copy if copy.exists() else original).read_text())
        if match_count == 0:
            sys.exit(f"{class_name} no longer contains: {old_text}")
        copy.write_text(source)


def find_failure(edits: list[list[str]], seed_count: int) -> re.Match | None:
    """Returns the seed and the invariant or exception of the first failure."""
    with tempfile.TemporaryDirectory() as directory:
        apply_edits(edits, Path(directory))
        result = subprocess.run(
            [RUN_SCRIPT, "--seed-count", str(seed_count), "--max-failures", "1"],
            env=os.environ | {"SIMULATION_PATCH_DIRECTORY": directory},
            capture_output=True,
            text=True,
            check=False,
        )
    failure = re.search(r"FAILED seed (\d+): (?:\w+\.)*(\w+)", result.stdout)
    if failure is None and result.returncode != 0:
        sys.exit(result.stderr)
    return failure


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed-count", type=int, default=10_000, help="the most seeds to try for each rule")
    parser.add_argument("--rule-pattern", default="", help="a regular expression that selects rules by name")
    arguments = parser.parse_args()
    # Builds the classes, and shows that they pass unchanged.
    subprocess.run([RUN_SCRIPT, "--seed-count", "20"], stdout=subprocess.DEVNULL, check=True)
    print("| Removed rule | Failing seed | Failure |\n|---|---|---|")
    undetected_count = 0
    for rule, edits in tomllib.loads(RULES_FILE.read_text()).items():
        if re.search(arguments.rule_pattern, rule):
            failure = find_failure(edits, arguments.seed_count)
            undetected_count += failure is None
            print(f"| {rule} | {' | '.join(failure.groups()) if failure else 'none | NOT DETECTED'} |", flush=True)
    return 1 if undetected_count else 0


if __name__ == "__main__":
    sys.exit(main())
