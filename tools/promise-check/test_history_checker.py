import unittest

from checker import check_events

FIRST, SECOND = [4, 100], [3, 250]


def create_write(register, totals, start, end, outcome="committed"):
    return {"register": register, "totals": totals, "start": start, "end": end, "outcome": outcome}


def create_query(start, end, *rows):
    return {"start": start, "end": end, "rows": list(rows)}


def create_append(write_id, start, end, outcome="committed"):
    return {"id": write_id, "start": start, "end": end, "outcome": outcome}


def find_violations(kind, writes, queries):
    events = [
        {"kind": "statements_header", "unix_time_offset": 0},
        {"kind": "attempts", "outcomes": {"ok": 1}},
        {"kind": kind, "start": 0, "writes": writes, "queries": queries},
        {"kind": "end"},
    ]
    return list(check_events(lambda: iter(events))["violation_counts"])


class HistoryCheckerTest(unittest.TestCase):
    def assert_violations(self, expected_names, writes, *queries):
        self.assertEqual(expected_names, find_violations("history", writes, queries))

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

    def test_adds_totals_of_both_tables(self):
        writes = [create_write(0, [8, 200], 1, 2), create_write(0, [6, 500], 3, 9)]
        self.assert_violations([], writes, create_query(4, 5, [0, *SECOND], [0, *SECOND]))
        self.assert_violations(["partial_write_visible"], writes, create_query(4, 5, [0, *FIRST], [0, *SECOND]))

    def test_detects_stream_batch_that_precedes_earlier_batch(self):
        writes = [create_write(0, FIRST, 1, 9), create_write(0, SECOND, 1, 9), create_write(0, [5, 300], 1, 9)]
        queries = [create_query(2, 3, [0, 5, 300]), create_query(4, 5)]
        self.assert_violations(["no_commit_order"], writes, *queries)

    def test_detects_write_type_that_never_commits(self):
        writes = [create_write(register, FIRST, 1, 2, "aborted") | {"type": "copy"} for register in range(20)]
        self.assert_violations(["no_committed_copy"], writes)
        self.assert_violations([], [*writes, create_write(20, FIRST, 1, 2) | {"type": "copy"}])


class AppendCheckerTest(unittest.TestCase):
    WRITES = (
        create_append(1, 1, 4),
        create_append(2, 2, 5),
        create_append(3, 6, 7),
        create_append(4, 6, 7, "aborted"),
        create_append(5, 6, 7, "unknown"),
    )

    def assert_violations(self, expected_names, final_ids, *queries):
        queries = [*queries, create_query(20, 21, final_ids, final_ids)]
        self.assertEqual(expected_names, find_violations("append_history", self.WRITES, queries))

    def test_accepts_either_order_of_concurrent_writes_and_either_unknown_outcome(self):
        self.assert_violations([], [1, 2, 3], create_query(3, 4, [1], [1]))
        self.assert_violations([], [2, 1, 3, 5], create_query(8, 9, [2, 1, 3], [2, 1, 3]))

    def test_detects_defects_of_final_lists(self):
        cases = {
            "lost_update": [1, 3],
            "write_applied_twice": [1, 2, 3, 5, 5],
            "aborted_write_visible": [1, 2, 4, 3],
            "no_commit_order": [1, 3, 2],
        }
        for name, final_ids in cases.items():
            with self.subTest(name):
                self.assert_violations([name], final_ids)

    def test_detects_transaction_in_one_table(self):
        self.assert_violations(["partial_write_visible"], [1, 2, 3], create_query(3, 4, [1], []))

    def test_detects_visible_write_that_later_changes_position(self):
        self.assert_violations(["partial_write_visible"], [1, 2, 3], create_query(3, 4, [2], [2]))

    def test_detects_stale_query(self):
        self.assert_violations(["no_commit_order"], [1, 2, 3], create_query(8, 9, [1, 2], [1, 2]))
