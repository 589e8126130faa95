#!/usr/bin/env python3
"""Removes each rule in safety-rules.toml from a copy of its source and expects the simulation to fail.

A rule in scripted-rules.toml names a test class that must fail instead. Prints a Markdown table. Exits with 1 if
some removal is not detected.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
RUN_SCRIPT = ROOT / "simulation/run"
RULES_FILE = ROOT / "simulation/safety-rules.toml"
SCRIPTED_RULES_FILE = ROOT / "simulation/scripted-rules.toml"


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


def run_test(test_class: str, source_directory: Path) -> str | None:
    """Returns the first failing method of test_class, which is built from source_directory."""
    (test_file,) = source_directory.glob(f"*/src/test/**/{test_class}.java")
    module = test_file.relative_to(source_directory).parts[0]
    result = subprocess.run(
        [
            *("bash", "-c", 'source bin/find-jdk.sh && exec mvn "$@"', "mvn", "-q", "-B", "-pl", module, "-am", "test"),
            *("-Dquick", f"-Dtest={test_class}", "-Dsurefire.failIfNoSpecifiedTests=false"),
        ],
        cwd=source_directory,
        capture_output=True,
        text=True,
        check=False,
    )
    failure = re.search(rf"({test_class}\.\w+).* <<< (?:FAILURE|ERROR)", result.stdout)
    if failure is None and result.returncode != 0:
        sys.exit(result.stdout + result.stderr)
    return failure and failure.group(1)


def find_test_failure(edits: list[list[str]], test_class: str, source_directory: Path) -> str | None:
    """Applies edits to source_directory, which is a copy of the project, for one run of test_class."""
    with tempfile.TemporaryDirectory() as directory:
        apply_edits(edits, Path(directory))
        originals = [next(ROOT.glob(f"*/src/main/**/{copy.name}")) for copy in Path(directory).iterdir()]
        for original in originals:
            shutil.copyfile(Path(directory, original.name), source_directory / original.relative_to(ROOT))
    failure = run_test(test_class, source_directory)
    for original in originals:
        shutil.copyfile(original, source_directory / original.relative_to(ROOT))
    return failure


def check_scripted_rules(rule_pattern: str) -> int:
    """Returns the number of undetected removals."""
    rules = tomllib.loads(SCRIPTED_RULES_FILE.read_text())
    rules = {rule: removal for rule, removal in rules.items() if re.search(rule_pattern, rule)}
    undetected_count = 0
    with tempfile.TemporaryDirectory() as directory:
        source_directory = Path(directory, "project")
        shutil.copytree(ROOT, source_directory, ignore=shutil.ignore_patterns(".git", ".tools", "build", "target"))
        for test_class in sorted({removal["test"] for removal in rules.values()}):
            if failure := run_test(test_class, source_directory):
                sys.exit(f"{failure} fails without a removal")
        for rule, removal in rules.items():
            failure = find_test_failure(removal["edits"], removal["test"], source_directory)
            undetected_count += failure is None
            print(f"| {rule} | scripted | {failure or 'NOT DETECTED'} |", flush=True)
    return undetected_count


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
    undetected_count += check_scripted_rules(arguments.rule_pattern)
    return 1 if undetected_count else 0


if __name__ == "__main__":
    sys.exit(main())
