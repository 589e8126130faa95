import unittest

from checker import check_events

FIRST, SECOND = [4, 100], [3, 250]


def create_write(register, totals, start, end, outcome="committed"):
    return {"register": register, "totals": totals, "start": start, "end": end, "outcome": outcome}


def create_query(start, end, *rows):
    return {"start": start, "end": end, "rows": rows}


class HistoryCheckerTest(unittest.TestCase):
    def assert_violations(self, expected_names, writes, *queries):
        events = [
            {"kind": "statements_header", "unix_time_offset": 0},
            {"kind": "attempts", "outcomes": {"ok": 1}},
            {"kind": "history", "start": 0, "writes": writes, "queries": queries},
            {"kind": "end"},
        ]
        self.assertEqual(expected_names, list(check_events(lambda: iter(events))["violation_counts"]))

    def test_accepts_either_state_during_write(self):
        writes = [create_write(0, FIRST, 1, 2), create_write(0, SECOND, 3, 9)]
        self.assert_violations([], writes, create_query(4, 6, [0, *SECOND]), create_query(5, 7, [0, *FIRST]))

    def test_accepts_late_commit_of_unknown_write(self):
        writes = [create_write(0, FIRST, 1, 2, "unknown")]
        self.assert_violations([], writes, create_query(3, 4), create_query(5, 6, [0, *FIRST]))

    def test_detects_partial_write(self):
        writes = [create_write(0, FIRST, 1, 9)]
        self.assert_violations(["partial_write_visible"], writes, create_query(2, 3, [0, 2, 60]))

    def test_detects_rows_without_write(self):
        self.assert_violations(["partial_write_visible"], [], create_query(2, 3, [0, *FIRST]))

    def test_detects_refused_write(self):
        writes = [create_write(0, FIRST, 1, 2, "aborted")]
        self.assert_violations(["aborted_write_visible"], writes, create_query(3, 4, [0, *FIRST]))

    def test_detects_stale_query(self):
        writes = [create_write(0, FIRST, 1, 2), create_write(1, FIRST, 1, 3)]
        self.assert_violations(["no_commit_order"], writes, create_query(4, 5, [1, *FIRST]))

    def test_detects_query_of_later_write(self):
        self.assert_violations(["no_commit_order"], [create_write(0, FIRST, 3, 4)], create_query(1, 2, [0, *FIRST]))

    def test_detects_query_older_than_earlier_query(self):
        writes = [create_write(0, FIRST, 1, 2, "unknown")]
        self.assert_violations(["no_commit_order"], writes, create_query(3, 4, [0, *FIRST]), create_query(5, 6))

    def test_detects_queries_with_opposite_write_orders(self):
        writes = [create_write(0, FIRST, 1, 9), create_write(1, FIRST, 1, 9)]
        queries = [create_query(2, 8, [register, *FIRST]) for register in (0, 1)]
        self.assert_violations(["no_commit_order"], writes, *queries)

    def test_detects_later_write_without_earlier_write(self):
        writes = [create_write(0, FIRST, 2, 3), create_write(1, FIRST, 4, 5)]
        self.assert_violations(["no_commit_order"], writes, create_query(1, 9, [1, *FIRST]))

    def test_detects_repeat_that_applies_again(self):
        writes = [create_write(0, FIRST, 1, 2), create_write(0, SECOND, 3, 4)]
        self.assert_violations(["no_commit_order"], writes, create_query(5, 6, [0, *FIRST]))
