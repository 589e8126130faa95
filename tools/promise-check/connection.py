"""A Flight SQL client that sends each request once, to one storage node."""

import contextlib
import io
import threading
import time
from collections.abc import Iterator, Sequence

import pyarrow
from pyarrow import flight

LENGTH_DELIMITED_WIRE_TYPE = 2
# TableDefinitionOptions{if_not_exist: FAIL, if_exists: APPEND}
APPEND_TO_EXISTING_TABLE = b"\x08\x02\x10\x02"
# The tag of CommandStatementIngest.options, field 1000.
INGEST_OPTION_TAG = b"\xc2\x3e"

RequestId = tuple[str, int]
Upload = tuple[flight.FlightStreamWriter, flight.FlightMetadataReader]
StreamBatch = tuple[pyarrow.RecordBatch, RequestId | None]


class ClassifiedError(Exception):
    """An error of another protocol, with its result for classify_error."""

    def __init__(self, outcome: str, message: str) -> None:
        super().__init__(message)
        self.outcome = outcome


REQUEST_ERRORS = (flight.FlightError, pyarrow.ArrowException, OSError, ClassifiedError)


def encode_field(field_number: int, value: bytes) -> bytes:
    """Returns a length-delimited protobuf field. field_number is below 16."""
    prefix = bytearray([field_number << 3 | LENGTH_DELIMITED_WIRE_TYPE])
    length = len(value)
    while length >= 0x80:
        prefix.append(length & 0x7F | 0x80)
        length >>= 7
    prefix.append(length)
    return bytes(prefix) + value


def decode_field(message: bytes, field_number: int) -> bytes:
    """Returns a field of a protobuf message whose fields are all length-delimited and have numbers below 16."""
    stream = io.BytesIO(message)
    while tag := stream.read(1):
        length, shift = 0, 0
        while (byte := stream.read(1)[0]) >= 0x80:
            length, shift = length | (byte & 0x7F) << shift, shift + 7
        value = stream.read(length | byte << shift)
        if tag[0] >> 3 == field_number:
            return value
    raise ValueError(f"The message has no field with field_number={field_number}")


def decode_row_count(result: bytes) -> int:
    """Returns the only field of a DoPutUpdateResult, a varint."""
    return sum((byte & 0x7F) << 7 * index for index, byte in enumerate(result[1:]))


def pack_message(type_name: str, message: bytes) -> bytes:
    type_url = f"type.googleapis.com/arrow.flight.protocol.sql.{type_name}"
    return encode_field(1, type_url.encode()) + encode_field(2, message)


def create_descriptor(command_name: str, command: bytes) -> flight.FlightDescriptor:
    return flight.FlightDescriptor.for_command(pack_message(command_name, command))


def finish_upload(upload: Upload, rows: pyarrow.Table) -> bytes:
    """Sends rows, ends the stream and returns the server's result message."""
    writer, reader = upload
    with writer:
        writer.write_table(rows)
        writer.done_writing()
        acknowledgement = reader.read()
    if acknowledgement is None:
        raise flight.FlightUnavailableError("The upload stream ended without a result")
    return acknowledgement.to_pybytes()


@contextlib.contextmanager
def convert_late_cancellation(timeout_seconds: float) -> Iterator[None]:
    """Raises CANCELLED as a timeout once timeout_seconds have passed.

    The server resets a stream at its deadline, and gRPC reports CANCELLED if the reset precedes the client's timer.
    """
    deadline = time.monotonic() + timeout_seconds
    try:
        yield
    except flight.FlightCancelledError as error:
        if time.monotonic() < deadline:
            raise
        raise flight.FlightTimedOutError(f"Cancelled after timeout_seconds={timeout_seconds}") from error


def classify_error(error: Exception) -> str:
    """Returns refused, unavailable, not_found, unauthenticated or unexpected, as for CANCELLED."""
    if isinstance(error, ClassifiedError):
        return error.outcome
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
        with convert_late_cancellation(timeout_seconds):
            ticket = self.client.get_flight_info(descriptor, options).endpoints[0].ticket
        with convert_late_cancellation(timeout_seconds):
            for chunk in self.client.do_get(ticket, options):
                yield chunk.data

    def run_statement(self, sql: str, timeout_seconds: float, request_id: RequestId | None = None) -> list[list]:
        batches = self.stream_batches(sql, timeout_seconds, request_id)
        return [list(row.values()) for batch in batches for row in batch.to_pylist()]

    def get_last_batch_numbers(self, producer_id: str, table_name: str, timeout_seconds: float) -> list[list]:
        """Returns one row with the producer's highest number, or none."""
        reference = encode_field(1, producer_id.encode()) + encode_field(2, table_name.encode())
        with convert_late_cancellation(timeout_seconds):
            results = self.client.do_action(
                ("GetLastBatchNumber", reference), self.create_options(timeout_seconds, None)
            )
            return [[int(result.body.to_pybytes())] for result in results]

    def open_ingest(
        self,
        table_name: str,
        schema: pyarrow.Schema,
        timeout_seconds: float,
        request_id: RequestId | None = None,
        is_stream: bool = False,
    ) -> Upload:
        command = encode_field(1, APPEND_TO_EXISTING_TABLE) + encode_field(2, table_name.encode())
        if is_stream:
            option = encode_field(1, b"commit_each_batch") + encode_field(2, b"true")
            command += INGEST_OPTION_TAG + bytes([len(option)]) + option
        descriptor = create_descriptor("CommandStatementIngest", command)
        return self.client.do_put(descriptor, schema, self.create_options(timeout_seconds, request_id))

    def ingest_rows(
        self, table_name: str, rows: pyarrow.Table, timeout_seconds: float, request_id: RequestId | None
    ) -> None:
        with convert_late_cancellation(timeout_seconds):
            finish_upload(self.open_ingest(table_name, rows.schema, timeout_seconds, request_id), rows)

    def stream_rows(
        self,
        table_name: str,
        batches: Sequence[StreamBatch],
        timeout_seconds: float,
        answers: list[tuple[float, int]],
        is_sent: threading.Event,
    ) -> None:
        """Sends all batches with commit_each_batch, sets is_sent, and appends each answer's time and row count to answers.

        An error before is_sent makes pyarrow discard the answers that have arrived.
        """
        with convert_late_cancellation(timeout_seconds):
            writer, reader = self.open_ingest(table_name, batches[0][0].schema, timeout_seconds, is_stream=True)
            with writer:
                for rows, request_id in batches:
                    metadata = f"{request_id[1]},,{request_id[0]}" if request_id else ""
                    writer.write_with_metadata(rows, pyarrow.py_buffer(metadata.encode()))
                writer.done_writing()
                is_sent.set()
                while (result := reader.read()) is not None:
                    answers.append((time.monotonic(), decode_row_count(result.to_pybytes())))

    def prepare_statement(self, sql: str, timeout_seconds: float) -> bytes:
        """Returns the handle of the prepared statement."""
        request = pack_message("ActionCreatePreparedStatementRequest", encode_field(1, sql.encode()))
        options = self.create_options(timeout_seconds, None)
        with convert_late_cancellation(timeout_seconds):
            (result,) = self.client.do_action(("CreatePreparedStatement", request), options)
        return decode_field(decode_field(result.body.to_pybytes(), 2), 1)

    def open_prepared_update(
        self, handle: bytes, schema: pyarrow.Schema, timeout_seconds: float, request_id: RequestId | None = None
    ) -> Upload:
        descriptor = create_descriptor("CommandPreparedStatementUpdate", encode_field(1, handle))
        return self.client.do_put(descriptor, schema, self.create_options(timeout_seconds, request_id))

    def run_prepared_update(
        self, sql: str, parameters: pyarrow.Table, timeout_seconds: float, request_id: RequestId
    ) -> None:
        handle = self.prepare_statement(sql, timeout_seconds)
        with convert_late_cancellation(timeout_seconds):
            finish_upload(self.open_prepared_update(handle, parameters.schema, timeout_seconds, request_id), parameters)

    def open_prepared_query(
        self, handle: bytes, parameters: pyarrow.Table, timeout_seconds: float
    ) -> flight.FlightStreamReader:
        """Returns the results of all rows of parameters, one after another."""
        options = self.create_options(timeout_seconds, None)
        descriptor = create_descriptor("CommandPreparedStatementQuery", encode_field(1, handle))
        bound_handle = decode_field(
            finish_upload(self.client.do_put(descriptor, parameters.schema, options), parameters), 1
        )
        descriptor = create_descriptor("CommandPreparedStatementQuery", encode_field(1, bound_handle))
        return self.client.do_get(self.client.get_flight_info(descriptor, options).endpoints[0].ticket, options)
