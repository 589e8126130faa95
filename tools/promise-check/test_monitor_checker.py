"""Shows that the monitor's checker accepts a correct record and reports each planted defect."""

import unittest

from model import Event
from monitor_checker import REQUEST_CLASSES, MonitorChecker

END_SECOND = 200


def create_base_file(object_key: str, sequences: list[int] | None = None) -> Event:
    return {"shard": 0, "kind": "base", "object_key": object_key} | ({"sequences": sequences} if sequences else {})


def create_delta_file(min_sequence: int, max_sequence: int) -> Event:
    return {"shard": 0, "kind": "delta", "object_key": "d", "min_sequence": min_sequence, "max_sequence": max_sequence}


def create_fault(scope: str, start: int, end: int) -> Event:
    return {"name": scope, "scope": scope, "start": start, "end": end}


def find_violations(
    *samples: list[Event],
    gaps: dict[str, range] | None = None,
    faults: list[Event] | None = None,
    query_end_seconds: tuple[int, ...] = (),
) -> set[str]:
    """Each request class has one response a second, except in its range in gaps."""
    events: list[Event] = [{"kind": "start", "time": 0}]
    for request_class in REQUEST_CLASSES:
        seconds = (second for second in range(END_SECOND) if second not in (gaps or {}).get(request_class, ()))
        events += [{"kind": "response", "request_class": request_class, "time": second} for second in seconds]
    for files in ([create_base_file("a", [1, 3]), create_delta_file(4, 6)], *samples):
        events.append({"kind": "files", "time": 0, "files": files})
    events += [{"kind": "probe_end", "request_class": "query", "time": second} for second in query_end_seconds]
    events.append({"kind": "end", "time": END_SECOND})
    return set(MonitorChecker(faults or []).check_events(events)["violation_counts"])


class MonitorCheckerTest(unittest.TestCase):
    def test_accepts_merges_and_an_unread_file(self) -> None:
        samples = [
            [create_base_file("a"), create_base_file("b", [4, 6]), create_delta_file(7, 8)],
            [create_base_file("unread")],
            [create_base_file("c", [3, 6, 8])],
        ]
        self.assertEqual(set(), find_violations(*samples))

    def test_reports_a_second_install(self) -> None:
        for files in (
            [create_base_file("b", [4, 6]), create_base_file("c", [4, 6])],
            [create_base_file("b", [4, 6]), create_delta_file(4, 6)],
        ):
            self.assertEqual({"duplicate_row_version"}, find_violations(files))

    def test_reports_a_stale_install(self) -> None:
        samples = [[create_base_file("b", [3, 6])], [create_base_file("c", [1, 3, 6])]]
        self.assertEqual({"restored_row_version"}, find_violations(*samples))

    def test_limits_each_gap_by_the_overlapping_faults(self) -> None:
        node_fault = create_fault("storage_node", 10, 40)
        cases = [
            ({"write_gap"}, {"write": range(10, 13)}, []),
            ({"query_gap"}, {"query": range(190, END_SECOND)}, []),
            ({"write_gap"}, {"write": range(10, 13)}, [create_fault("blob_server", 10, 40)]),
            (set(), {"write": range(10, 24)}, [create_fault("blob_server", 10, 40), node_fault]),
            ({"write_gap"}, {"write": range(10, 25)}, [node_fault]),
            ({"write_gap"}, {"write": range(50, 55)}, [node_fault]),
            ({"merge_gap"}, {"merge": range(10, 41)}, [create_fault("executor", 10, 100)]),
            ({"write_gap"}, {"merge": range(10, 120), "write": range(10, 13)}, [create_fault("pool", 10, 100)]),
            (set(), {"write": range(10, 70)}, [create_fault("cluster", 10, 20)]),
            ({"write_gap"}, {"write": range(10, 81)}, [create_fault("cluster", 10, 20)]),
        ]
        for expected, gaps, faults in cases:
            with self.subTest(gaps=gaps, faults=faults):
                self.assertEqual(expected, find_violations(gaps=gaps, faults=faults))

    def test_measures_the_last_gap_until_the_last_probe_of_its_class_ends(self) -> None:
        gaps = {"query": range(190, END_SECOND)}
        self.assertEqual(set(), find_violations(gaps=gaps, query_end_seconds=(189, 190)))
        self.assertEqual({"query_gap"}, find_violations(gaps=gaps, query_end_seconds=(189, 190, 191, 192)))

    def test_rejects_an_empty_record(self) -> None:
        self.assertIn("incomplete_record", MonitorChecker([]).check_events([])["violation_counts"])
