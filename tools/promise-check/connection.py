"""A Flight SQL client that sends each request once, to one storage node."""

from collections.abc import Iterator

import pyarrow
from pyarrow import flight

LENGTH_DELIMITED_WIRE_TYPE = 2
# TableDefinitionOptions{if_not_exist: FAIL, if_exists: APPEND}
APPEND_TO_EXISTING_TABLE = b"\x08\x02\x10\x02"
REQUEST_ERRORS = (flight.FlightError, pyarrow.ArrowException, OSError)

RequestId = tuple[str, int]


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


def classify_error(error: Exception) -> str:
    """Returns refused, unavailable, not_found, unauthenticated or unexpected."""
    # pyarrow raises ArrowInvalid for gRPC's RESOURCE_EXHAUSTED.
    if "resource exhausted" in str(error).lower():
        return "refused"
    if isinstance(error, flight.FlightUnavailableError | flight.FlightTimedOutError):
        return "unavailable"
    if isinstance(error, pyarrow.ArrowKeyError):
        return "not_found"
    if isinstance(error, flight.FlightUnauthenticatedError | flight.FlightUnauthorizedError):
        return "unauthenticated"
    return "unexpected"


class Connection:
    """Thread-safe. Methods raise one of REQUEST_ERRORS."""

    def __init__(self, address: str, token: str) -> None:
        self.address = address
        self.authorization = (b"authorization", f"Bearer {token}".encode())
        # A fixed receive window makes the server wait for a slow reader.
        options = [("grpc.max_reconnect_backoff_ms", 1000), ("grpc.http2.bdp_probe", 0)]
        self.client = flight.FlightClient(f"grpc://{address}", generic_options=options)

    def create_options(self, timeout_seconds: float, request_id: RequestId | None) -> flight.FlightCallOptions:
        headers = [self.authorization]
        if request_id:
            headers += [(b"producer_id", request_id[0].encode()), (b"batch_number", str(request_id[1]).encode())]
        return flight.FlightCallOptions(headers=headers, timeout=timeout_seconds)

    def stream_batches(
        self, sql: str, timeout_seconds: float, request_id: RequestId | None = None
    ) -> Iterator[pyarrow.RecordBatch]:
        options = self.create_options(timeout_seconds, request_id)
        descriptor = create_descriptor("CommandStatementQuery", encode_field(1, sql.encode()))
        ticket = self.client.get_flight_info(descriptor, options).endpoints[0].ticket
        for chunk in self.client.do_get(ticket, options):
            yield chunk.data

    def run_statement(self, sql: str, timeout_seconds: float, request_id: RequestId | None = None) -> list[list]:
        batches = self.stream_batches(sql, timeout_seconds, request_id)
        return [list(row.values()) for batch in batches for row in batch.to_pylist()]

    def get_last_batch_numbers(self, producer_id: str, table_name: str, timeout_seconds: float) -> list[list]:
        """Returns one row with the producer's highest number, or none."""
        reference = encode_field(1, producer_id.encode()) + encode_field(2, table_name.encode())
        results = self.client.do_action(("GetLastBatchNumber", reference), self.create_options(timeout_seconds, None))
        return [[int(result.body.to_pybytes())] for result in results]

    def ingest_rows(self, table_name: str, rows: pyarrow.Table, timeout_seconds: float, request_id: RequestId) -> None:
        command = encode_field(1, APPEND_TO_EXISTING_TABLE) + encode_field(2, table_name.encode())
        descriptor = create_descriptor("CommandStatementIngest", command)
        writer, reader = self.client.do_put(descriptor, rows.schema, self.create_options(timeout_seconds, request_id))
        with writer:
            writer.write_table(rows)
            writer.done_writing()
            acknowledgement = reader.read()
        if acknowledgement is None:
            raise flight.FlightUnavailableError("The ingest stream ended without a result")
