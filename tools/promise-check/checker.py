"""Checks the record of one table against the promises in docs/guarantees.md."""

import bisect
import functools
import re
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from history_checker import HistoryChecker, find_append_violations
from model import KEY_STRIDE, Event, State, WriterHistory, create_payload

MAX_EXAMPLE_COUNT = 5
# A type of write that was sent this often without one commit has tested nothing.
MIN_WRITE_COUNT_FOR_COMMIT = 20
# By the kind of a record's header.
REQUIRED_COUNTS = {
    "header": ("acknowledged_writes", "checked_rows", "final_scans"),
    "statements_header": ("requests_ok", "finished_statement_records"),
}


@functools.lru_cache(maxsize=500_000)
def get_payload_checksum(tenant: str, key: int, version: int, payload_length: int) -> int:
    return zlib.crc32(create_payload(tenant, key, version, payload_length).encode())


class Checker:
    def __init__(self, header: Event) -> None:
        self.header = header
        self.is_single_shard: bool = header.get("shard_count") == 1
        self.histories: dict[int, WriterHistory] = defaultdict(WriterHistory)
        self.counts: Counter[str] = Counter()
        self.violation_counts: Counter[str] = Counter()
        self.examples: dict[str, list[str]] = defaultdict(list)
        self.increment_starts: list[float] = []
        self.increment_ends: list[float] = []
        # (key, batch) -> the earliest end of a query that returned that unacknowledged change.
        self.observation_times: dict[tuple[int, int], float] = {}

    def add_violation(self, name: str, event: Event, detail: str) -> None:
        self.violation_counts[name] += 1
        if len(self.examples[name]) < MAX_EXAMPLE_COUNT:
            context = {
                key: value for key, value in event.items() if key not in ("rows", "attempts", "writes", "queries")
            }
            unix_time = event["start"] + self.header["unix_time_offset"]
            self.examples[name].append(f"{detail}; unix_time={unix_time:.3f}; {context}")

    def check_outcome(self, request: Event) -> None:
        outcome = request["outcome"]
        self.counts[f"requests_{outcome}"] += 1
        if outcome not in ("ok", "refused", "unavailable"):
            self.add_violation("unexpected_error", request, outcome)
        elif outcome == "refused" and not re.search(r"[Rr]etry after \d+ ms", request["message"]):
            self.add_violation("refusal_without_delay", request, outcome)

    def add_write(self, write: Event) -> None:
        attempts = write["attempts"]
        for attempt in attempts:
            self.check_outcome(attempt)
        if write["is_acknowledged"]:
            self.counts["acknowledged_writes"] += 1
            self.counts["retried_writes"] += len(attempts) > 1
        else:
            self.add_violation("write_never_acknowledged", write, str(attempts[-1]))
        if write["operation"] == "increment":
            self.counts["increments"] += 1
            self.increment_starts.append(write["start"])
            if write["is_acknowledged"]:
                self.increment_ends.append(write["end"])
            return
        # A refused attempt applies nothing to the refusing shard.
        effective = (attempt for attempt in attempts if not self.is_single_shard or attempt["outcome"] != "refused")
        send_time = next((attempt["start"] for attempt in effective), float("inf"))
        row_count = self.histories[write["writer"]].apply_write(write, send_time)
        self.counts["written_rows"] += row_count
        if write["operation"] != "ingest" and write["is_acknowledged"]:
            self.counts["update_and_delete_statements"] += 1
            if len(attempts) == 1 and attempts[0]["result"] != [[row_count]]:
                self.add_violation("wrong_row_count", write, f"expected {row_count}, got {attempts[0]}")

    def classify_row(self, key: int, actual: State, expected: State, low: int) -> str:
        if actual is None:
            return "lost_row"
        earlier_states = [state for state, _, _ in self.histories[key // KEY_STRIDE].get_states(key, 0, low)]
        if actual not in earlier_states:
            return "unexpected_row"
        return "revived_row" if expected is None else "stale_row"

    def index_rows(self, scan: Event, keys: Iterable[int]) -> dict[int, State]:
        actual_states: dict[int, State] = {}
        requested_keys = set(keys)
        for key, version, counter, checksum in scan["rows"]:
            if key in actual_states:
                self.add_violation("duplicate_row", scan, f"key={key}")
            if key not in requested_keys:
                self.add_violation("unexpected_row", scan, f"key={key} was not requested")
            if checksum != get_payload_checksum(self.header["tenant"], key, version, self.header["payload_length"]):
                self.add_violation("wrong_payload", scan, f"key={key}, version={version}")
            actual_states[key] = (version, counter)
        if scan["is_ordered"] and list(actual_states) != sorted(actual_states):
            self.add_violation("wrong_order", scan, "keys are not ascending")
        return actual_states

    def check_scan(self, scan: Event) -> None:
        keys = scan.get("keys") or range(scan["first_key"], scan["last_key"] + 1)
        actual_states = self.index_rows(scan, keys)
        history = self.histories[scan["writer"]]
        # A single shard's snapshot is taken before its first row is sent.
        snapshot_end = scan["first_batch_time"] if self.is_single_shard else scan["end"]
        low, high = history.get_batch_bounds(scan["start"], snapshot_end)
        snapshot_low, snapshot_high = low, high
        is_complete = scan["outcome"] == "ok"
        for key in keys if is_complete else actual_states:
            actual = actual_states.get(key)
            if not scan["minimum_counter"] and history.has_constant_state(key, low, high, actual):
                continue
            allowed = history.get_states(key, low, high)
            matches = [
                (first, last)
                for state, first, last in allowed
                if actual == (state if state and state[1] >= scan["minimum_counter"] else None)
            ]
            if not matches:
                name = self.classify_row(key, actual, allowed[0][0], low)
                self.add_violation(name, scan, f"key={key}, actual={actual}, allowed={allowed}")
                continue
            first, last = matches[0][0], matches[-1][1]
            snapshot_low, snapshot_high = max(snapshot_low, first), min(snapshot_high, last)
            if last < high and self.observation_times.get((key, last + 1), scan["start"]) < scan["start"]:
                self.add_violation("non_monotonic_read", scan, f"key={key}: an earlier query saw batch {last + 1}")
            if first > low:
                self.observation_times.setdefault((key, first), scan["end"])
        if self.is_single_shard and snapshot_low > snapshot_high:
            self.add_violation("mixed_snapshot", scan, f"rows need batch >= {snapshot_low} and <= {snapshot_high}")
        self.counts["checked_rows"] += len(scan["rows"])
        if is_complete:
            self.counts[f"{scan['purpose']}s"] += 1
            self.counts["snapshot_checks"] += self.is_single_shard

    def check_aggregate(self, query: Event) -> None:
        history = self.histories[query["writer"]]
        low, high = history.get_batch_bounds(query["start"], query["end"])
        actual = tuple(query["values"])
        if self.is_single_shard:
            is_allowed = actual in history.totals[low : high + 1]
        else:
            minimums = map(sum, zip(history.totals[low], *history.decreases[low + 1 : high + 1], strict=True))
            maximums = map(sum, zip(history.totals[low], *history.increases[low + 1 : high + 1], strict=True))
            bounds = zip(minimums, actual, maximums, strict=True)
            is_allowed = all(minimum <= value <= maximum for minimum, value, maximum in bounds)
        self.counts["aggregates"] += 1
        if not is_allowed:
            self.add_violation("wrong_aggregate", query, f"totals={history.totals[low : high + 1][:4]}")

    def check_counter(self, query: Event) -> None:
        low = bisect.bisect_left(self.increment_ends, query["start"])
        high = bisect.bisect_right(self.increment_starts, query["end"])
        self.counts["counter_reads"] += 1
        if not low <= query["values"][0] <= high:
            self.add_violation("wrong_counter", query, f"expected {low} to {high}")

    def check_history(self, event: Event) -> None:
        self.counts.update(f"history_writes_{write['outcome']}" for write in event["writes"])
        self.counts["history_queries"] += len(event["queries"])
        for write in event["writes"]:
            if write_type := write.get("type"):
                self.counts[f"sent_{write_type}"] += 1
                self.counts[f"committed_{write_type}"] += write["outcome"] == "committed"
        if event["kind"] == "append_history":
            violations = find_append_violations(event["writes"], event["queries"])
        else:
            violations = HistoryChecker(event["writes"], event["queries"]).find_violations()
        for name, detail in violations:
            self.add_violation(name, event, detail)

    def check_request(self, event: Event) -> None:
        kind = event["kind"]
        if kind == "end":
            self.counts["finished_statement_records"] += 1
            return
        if kind == "attempts":
            self.counts["scenario_operations"] += 1
            self.counts.update({f"requests_{outcome}": count for outcome, count in event["outcomes"].items()})
            return
        if kind in ("history", "append_history"):
            self.check_history(event)
            return
        if kind == "probe":
            self.counts[f"probe_{event['name']}"] += 1
            if event["actual"] != event["expected"]:
                self.add_violation(event["name"], event, f"expected={event['expected']}, actual={event['actual']}")
            return
        if kind == "duplicate" and "the producer's last before the upgrade" in event.get("message", ""):
            self.add_violation("duplicate_refused_after_upgrade", event, "the batch was already acknowledged")
            return
        self.check_outcome(event)
        is_success = event["outcome"] == "ok"
        if kind == "duplicate":
            self.counts["delayed_duplicates"] += is_success
            if event["outcome"] == "refused":
                self.add_violation("duplicate_refused", event, "the batch was already acknowledged")
            return
        if event["outcome"] == "refused":
            self.add_violation("query_refused", event, "queries continue at the backlog bound")
        if kind == "scan" and (is_success or event["rows"]):
            self.check_scan(event)
        elif kind == "aggregate" and is_success:
            self.check_aggregate(event)
        elif kind == "counter" and is_success:
            self.check_counter(event)


def check_events(read_events: Callable[[], Iterator[Event]]) -> dict[str, Any]:
    """Returns a report. read_events yields the header and then the events in the order of their end."""
    checker = Checker(next(read_events()))
    for event in read_events():
        if event["kind"] == "write":
            checker.add_write(event)
    checker.increment_starts.sort()
    checker.increment_ends.sort()
    for event in read_events():
        if event["kind"] not in (*REQUIRED_COUNTS, "write"):
            checker.check_request(event)
    for name in REQUIRED_COUNTS[checker.header["kind"]]:
        if not checker.counts[name]:
            checker.violation_counts[f"no_{name}"] += 1
    for name, count in checker.counts.items():
        committed_name = name.replace("sent_", "committed_", 1)
        if name.startswith("sent_") and count >= MIN_WRITE_COUNT_FOR_COMMIT and not checker.counts[committed_name]:
            checker.violation_counts[f"no_{committed_name}"] += 1
    return {
        "counts": checker.counts,
        "violation_counts": checker.violation_counts,
        "examples": checker.examples,
    }
