"""Shows which errors the checker accepts as retriable."""

import unittest

from connection import classify_error, convert_late_cancellation, decode_field, encode_field
from pyarrow import flight


def classify_cancellation(timeout_seconds: float) -> str:
    try:
        with convert_late_cancellation(timeout_seconds):
            raise flight.FlightCancelledError("Received RST_STREAM with error code 8")
    except flight.FlightError as error:
        return classify_error(error)


class ConnectionTest(unittest.TestCase):
    def test_accepts_cancelled_only_after_the_deadline(self) -> None:
        self.assertEqual("unexpected", classify_cancellation(timeout_seconds=3600))
        self.assertEqual("unavailable", classify_cancellation(timeout_seconds=0))

    def test_decodes_a_field_after_a_long_one(self) -> None:
        message = encode_field(1, bytes(70_000)) + encode_field(2, b"handle")
        self.assertEqual(b"handle", decode_field(message, 2))
