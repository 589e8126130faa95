"""Checks a monitor's record: the gaps between responses, and the row versions in the live files."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from model import Event

REQUEST_CLASSES = ("write", "query", "merge")
NO_FAULT = {"name": "no fault", "scope": "none"}
# By the scope of a fault: the longest gap between two write or query responses, and between two requested merges.
MAX_GAP_SECONDS = {
    "none": (2, 30),
    "blob_server": (2, 30),
    "scheduler": (2, 30),
    "executor": (2, 30),
    "pool": (2, 30),
    "storage_node": (15, 45),
    "slow_store": (15, 45),
    "cluster": (60, 90),
}
MAX_EXAMPLE_COUNT = 20


def get_max_gap_seconds(fault: Event, request_class: str) -> float:
    """The limit includes the duration of a fault that removes every server that the request needs."""
    is_merge = request_class == "merge"
    is_outage = fault["scope"] == "cluster" or (fault["scope"] == "pool" and is_merge)
    return MAX_GAP_SECONDS[fault["scope"]][is_merge] + (fault["end"] - fault["start"] if is_outage else 0)


class MonitorChecker:
    def __init__(self, faults: list[Event]) -> None:
        self.faults = faults
        self.counts: Counter[str] = Counter()
        self.violation_counts: Counter[str] = Counter()
        self.examples: dict[str, list[str]] = defaultdict(list)
        self.longest_gaps: dict[str, dict[str, float]] = defaultdict(dict)
        self.sequences_by_file: dict[str, Sequence[int]] = {}
        self.previous_sequences: dict[int, set[int]] = defaultdict(set)

    def add_violation(self, name: str, unix_time: float, detail: str) -> None:
        self.violation_counts[name] += 1
        if len(self.examples[name]) < MAX_EXAMPLE_COUNT:
            self.examples[name].append(f"{detail}; unix_time={unix_time:.3f}")

    def check_gap(self, request_class: str, start: float, end: float) -> None:
        """Applies the highest limit among the faults that overlap the gap."""
        faults = [fault for fault in self.faults if fault["start"] < end and start < fault["end"]] or [NO_FAULT]
        names = [fault["name"] for fault in faults]
        for name in names:
            longest_gaps = self.longest_gaps[name]
            longest_gaps[request_class] = max(longest_gaps.get(request_class, 0), round(end - start, 1))
        limit = max(get_max_gap_seconds(fault, request_class) for fault in faults)
        if end - start > limit:
            detail = f"gap_seconds={end - start:.1f}, limit={limit:.0f}, faults={names}"
            self.add_violation(f"{request_class}_gap", start, detail)

    def find_sequences(self, files: list[Event]) -> Iterator[Sequence[int] | None]:
        """Yields each file's sequence numbers, or None for a base file that the monitor could not read."""
        for file in files:
            if "sequences" in file:
                self.sequences_by_file[file["object_key"]] = file["sequences"]
                self.counts["read_base_files"] += 1
            if file["kind"] == "base":
                yield self.sequences_by_file.get(file["object_key"])
            else:
                yield range(file["min_sequence"], file["max_sequence"] + 1)

    def check_shard_files(self, shard: int, files: list[Event], unix_time: float) -> None:
        """A second install of one input set duplicates a row version, and a stale one restores a dropped version."""
        file_sequences = list(self.find_sequences(files))
        if None in file_sequences:
            self.counts["incomplete_manifest_samples"] += 1
            return
        self.counts["manifest_samples"] += 1
        detail = f"shard={shard}, files={[file['object_key'] for file in files]}"
        sequences = set(itertools.chain(*file_sequences))
        if len(sequences) < sum(map(len, file_sequences)):
            self.add_violation("duplicate_row_version", unix_time, detail)
        previous = self.previous_sequences[shard]
        if min(sequences - previous, default=float("inf")) < max(previous, default=0):
            self.add_violation("restored_row_version", unix_time, detail)
        self.previous_sequences[shard] = sequences

    def check_events(self, events: Iterable[Event]) -> dict[str, Any]:
        times: dict[str, list[float]] = defaultdict(list)
        probe_end_times: dict[str, list[float]] = defaultdict(list)
        for event in events:
            if event["kind"] == "response":
                times[event["request_class"]].append(event["time"])
                self.counts[f"{event['request_class']}_probes"] += 1
            elif event["kind"] == "probe_end":
                probe_end_times[event["request_class"]].append(event["time"])
            elif event["kind"] in ("start", "end"):
                times[event["kind"]].append(event["time"])
            elif event["kind"] == "files":
                for shard in {file["shard"] for file in event["files"]}:
                    files = [file for file in event["files"] if file["shard"] == shard]
                    self.check_shard_files(shard, files, event["time"])
            elif event["kind"] == "probe" and event["actual"] != event["expected"]:
                self.add_violation(event["name"], 0, event["actual"])
        for request_class in REQUEST_CLASSES:
            # The record ends with the slowest command. A class whose probes have all ended has no request until then.
            end_times = sorted(probe_end_times[request_class])[-1:] or times["end"]
            for start, end in itertools.pairwise(sorted(times["start"] + times[request_class] + end_times)):
                self.check_gap(request_class, start, end)
        if not times["end"] or not self.counts["read_base_files"]:
            self.violation_counts["incomplete_record"] += 1
        return {
            "counts": self.counts,
            "violation_counts": self.violation_counts,
            "examples": self.examples,
            "longest_gap_seconds": self.longest_gaps,
        }
