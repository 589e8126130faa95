"""Writes and queries a Mergepool table with pyarrow's Flight client.

Usage: MERGEPOOL_TOKEN=... python orders.py grpc://HOST:PORT

pyarrow has Flight but not Flight SQL, whose commands are small protobuf messages, so this file encodes the two that
it needs.
"""

import datetime
import decimal
import os
import sys
import time
import uuid
from collections.abc import Callable
from typing import TypeVar

import pyarrow
from pyarrow import flight

LENGTH_DELIMITED_WIRE_TYPE = 2
# TableDefinitionOptions{if_not_exist: FAIL, if_exists: APPEND}
APPEND_TO_EXISTING_TABLE = b"\x08\x02\x10\x02"
RETRY_TIMEOUT_SECONDS = 120
RETRY_DELAY_SECONDS = 0.5

Result = TypeVar("Result")


def encode_field(field_number: int, value: bytes) -> bytes:
    """Returns a length-delimited protobuf field. field_number is below 16."""
    prefix = bytearray([field_number << 3 | LENGTH_DELIMITED_WIRE_TYPE])
    length = len(value)
    while length >= 0x80:
        prefix.append(length & 0x7F | 0x80)
        length >>= 7
    prefix.append(length)
    return bytes(prefix) + value


def create_descriptor(command_name: str, command: bytes) -> flight.FlightDescriptor:
    type_url = f"type.googleapis.com/arrow.flight.protocol.sql.{command_name}"
    return flight.FlightDescriptor.for_command(encode_field(1, type_url.encode()) + encode_field(2, command))


def is_retriable(error: Exception) -> bool:
    # pyarrow raises ArrowInvalid for gRPC's RESOURCE_EXHAUSTED. That is backpressure, except for a message above the
    # size limit, which no repeat can send.
    message = str(error).lower()
    is_backpressure = "resource exhausted" in message and "exceeds maximum size" not in message
    return is_backpressure or isinstance(error, flight.FlightUnavailableError | flight.FlightTimedOutError)


class Connection:
    """One producer's connection. Not thread-safe."""

    def __init__(self, uri: str, token: str):
        self.client = flight.FlightClient(uri)
        self.authorization = (b"authorization", f"Bearer {token}".encode())
        self.producer_id = uuid.uuid4().hex
        self.batch_number = 0

    def send_request(self, send: Callable[[flight.FlightCallOptions], Result]) -> Result:
        """Repeats send until it succeeds. Every attempt carries the same request id, so the request applies once."""
        self.batch_number += 1
        request_id = [(b"producer_id", self.producer_id.encode()), (b"batch_number", str(self.batch_number).encode())]
        options = flight.FlightCallOptions(headers=[self.authorization, *request_id], timeout=30)
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        while True:
            try:
                return send(options)
            except (flight.FlightError, pyarrow.ArrowException) as error:
                if not is_retriable(error) or time.monotonic() > deadline:
                    raise
                time.sleep(RETRY_DELAY_SECONDS)

    def run_statement(self, sql: str) -> pyarrow.Table:
        """Returns a query's rows, or one row with the row_count of DDL or DML."""
        descriptor = create_descriptor("CommandStatementQuery", encode_field(1, sql.encode()))

        def send_statement(options: flight.FlightCallOptions) -> pyarrow.Table:
            ticket = self.client.get_flight_info(descriptor, options).endpoints[0].ticket
            return self.client.do_get(ticket, options).read_all()

        return self.send_request(send_statement)

    def ingest_rows(self, table_name: str, rows: pyarrow.Table) -> None:
        """Upserts rows."""
        command = encode_field(1, APPEND_TO_EXISTING_TABLE) + encode_field(2, table_name.encode())
        descriptor = create_descriptor("CommandStatementIngest", command)

        def send_rows(options: flight.FlightCallOptions) -> None:
            writer, _ = self.client.do_put(descriptor, rows.schema, options)
            with writer:
                writer.write_table(rows)

        self.send_request(send_rows)


def main() -> None:
    if len(sys.argv) != 2 or "MERGEPOOL_TOKEN" not in os.environ:
        sys.exit(__doc__)
    connection = Connection(sys.argv[1], os.environ["MERGEPOOL_TOKEN"])
    connection.run_statement(
        """CREATE TABLE IF NOT EXISTS example_orders (
             order_date DATE, order_id BIGINT, status VARCHAR, amount DECIMAL(12, 2),
             PRIMARY KEY (order_date, order_id))"""
    )
    sale_date = datetime.date(2026, 11, 11)
    order_ids = range(1000)
    orders = {
        "order_date": [sale_date for _ in order_ids],
        "order_id": order_ids,
        "status": ["paid" if order_id % 4 else "placed" for order_id in order_ids],
        "amount": pyarrow.array([decimal.Decimal("12.50") for _ in order_ids], pyarrow.decimal128(12, 2)),
    }
    connection.ingest_rows("example_orders", pyarrow.table(orders))
    tombstones = {"order_date": [sale_date], "order_id": [0], "_deleted": [True]}
    connection.ingest_rows("example_orders", pyarrow.table(tombstones))
    totals = connection.run_statement(
        "SELECT status, count(*) AS order_count, sum(amount) AS revenue"
        " FROM example_orders GROUP BY status ORDER BY status"
    )
    for row in totals.to_pylist():
        print(row["status"], row["order_count"], row["revenue"])


if __name__ == "__main__":
    main()
