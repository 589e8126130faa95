"""Shows that the record of a scenario reports each planted defect of a server."""

import contextlib
import tempfile
import unittest
from collections.abc import Callable
from functools import partial
from pathlib import Path
from unittest import mock

import pyarrow
from checker import check_events
from promise_check import read_events
from pyarrow import flight
from recorder import Recorder
from statement_client import StatementClient, ViolationError

HEADER = {"kind": "statements_header", "unix_time_offset": 0}


def find_violations(responses: list, run_scenario: Callable[[StatementClient], object]) -> set[str]:
    """responses are the results or errors of successive attempts."""
    connection = mock.Mock(address="mock", run_statement=mock.Mock(side_effect=responses))
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "record.jsonl")
        recorder = Recorder(HEADER, [], "token", path)
        with recorder.file:
            recorder.record_event(HEADER)
            with contextlib.suppress(ViolationError):
                run_scenario(StatementClient(recorder, [connection], "round"))
            recorder.record_event({"kind": "end"})
        return set(check_events(partial(read_events, path))["violation_counts"])


def check_rows(client: StatementClient) -> None:
    client.check_query("rows", "SELECT id FROM items", [(1,), (2,)])


def send_two_attempts(client: StatementClient) -> None:
    client.complete_request("delete", client.create_statement("DELETE FROM items"), concurrency=2)


class StatementClientTest(unittest.TestCase):
    def test_repeats_a_retriable_error_and_ignores_row_order(self) -> None:
        self.assertEqual(set(), find_violations([flight.FlightUnavailableError("moved"), [[2], [1]]], check_rows))

    def test_reports_a_lost_or_duplicate_row(self) -> None:
        for rows in ([[1]], [[1], [2], [2]]):
            with self.subTest(rows):
                self.assertEqual({"rows"}, find_violations([rows], check_rows))

    def test_reports_attempts_that_disagree(self) -> None:
        self.assertEqual({"concurrent_attempts_agree"}, find_violations([[[20]], [[3]]], send_two_attempts))
        responses = [[[20]], pyarrow.ArrowInvalid("overflow")]
        self.assertEqual({"unexpected_error"}, find_violations(responses, send_two_attempts))

    def test_rejects_an_unfinished_record(self) -> None:
        self.assertIn("no_finished_statement_records", check_events(lambda: iter([HEADER]))["violation_counts"])
