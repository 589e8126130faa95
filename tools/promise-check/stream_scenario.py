"""A scenario that records ingest streams, whose batches commit one at a time, for history_checker.py."""

import random
import threading
import time
from collections.abc import Sequence

import pyarrow
from connection import RequestId, StreamBatch
from history_scenarios import AMOUNT_LIMIT, STEPS_PER_REGISTER, HistoryRecorder, Register, create_history_tables
from model import Event
from statement_client import RETRIABLE_OUTCOMES, StatementClient, draw_timeout_seconds

SCHEMA = pyarrow.schema((name, pyarrow.int64()) for name in ("id", "register_id", "revision", "amount"))
# The time of an answer, and its row count.
Answer = tuple[float, int]


def create_batch(register: Register, request_id: RequestId | None, is_valid: bool) -> StreamBatch:
    """Replaces the first key and adds others, so that the totals also reveal a skipped or a reordered batch."""
    register.revision += 1
    first_new_key = register.get_first_key() + len(register.amounts_by_key) + 1
    keys = [
        register.get_first_key(),
        *range(first_new_key, first_new_key + register.row_count // STEPS_PER_REGISTER + 1),
    ]
    amounts = [random.randrange(AMOUNT_LIMIT) for _ in keys]
    register.amounts_by_key.update(zip(keys, amounts, strict=True))
    rows = [
        {"id": key, "register_id": register.register_id, "revision": register.revision, "amount": amount}
        for key, amount in zip(keys, amounts, strict=True)
    ]
    if not is_valid:
        rows[-1]["id"] = None
    return pyarrow.RecordBatch.from_pylist(rows, SCHEMA), request_id


def list_batch_outcomes(batch_count: int, valid_count: int, answer_count: int, has_final_answers: bool) -> list[str]:
    """has_final_answers says that the node's refusal ended the call, and that all answers before it were read."""
    unknown_count = 0 if has_final_answers else max(valid_count - answer_count, 0)
    committed_count = min(answer_count, valid_count)
    outcomes = ["committed"] * committed_count + ["unknown"] * unknown_count
    return outcomes + ["aborted"] * (batch_count - len(outcomes))


class StreamRecorder(HistoryRecorder):
    """Each register gets one stream. A fifth of the streams have an invalid batch."""

    def check_answers(self, batches: Sequence[StreamBatch], answers: Sequence[Answer]) -> None:
        expected_row_counts = [rows.num_rows for rows, _ in batches[: len(answers)]]
        self.client.check_value("stream_row_counts", expected_row_counts, [row_count for _, row_count in answers])

    def repeat_stream(self, table: str, batches: Sequence[StreamBatch]) -> None:
        """Sends all batches again, also the answered ones, until one call has an answer for each."""

        def send(node, timeout_seconds: float) -> list[list]:
            answers: list[Answer] = []
            node.stream_rows(table, batches, timeout_seconds, answers, threading.Event())
            return [[row_count] for _, row_count in answers]

        result = self.client.complete_request(f"repeat stream into {table}", send)
        self.client.check_value("stream_row_counts", [[rows.num_rows] for rows, _ in batches], result)

    def write_steps(self, register: Register) -> None:
        is_repeated = random.random() < 0.5
        has_ids = is_repeated or random.random() < 0.5
        valid_count = random.randrange(STEPS_PER_REGISTER) if random.random() < 0.2 else STEPS_PER_REGISTER
        batches: list[StreamBatch] = []
        writes: list[Event] = []
        for index in range(STEPS_PER_REGISTER):
            request_id = self.client.create_request_id() if has_ids else None
            batches.append(create_batch(register, request_id, index != valid_count))
            writes.append({"register": register.register_id, "totals": register.get_totals(), "batch_index": index})
        answers: list[Answer] = []
        is_sent = threading.Event()
        attempt = self.client.send_once(
            f"stream into {register.table} register={register.register_id} {valid_count=}",
            lambda node, limit: node.stream_rows(register.table, batches, limit, answers, is_sent),
            draw_timeout_seconds(),
        )
        is_invalid = valid_count < len(batches) and "invalid argument" in attempt.get("message", "").lower()
        if not is_invalid:
            self.client.check_outcome(attempt, RETRIABLE_OUTCOMES + (("ok",) if valid_count == len(batches) else ()))
        self.check_answers(batches[:valid_count], answers)
        if attempt["outcome"] == "ok" or (is_invalid and is_sent.is_set()):
            self.client.check_value("stream_answer_count", valid_count, len(answers))
        has_final_answers = is_sent.is_set() and attempt["outcome"] != "unavailable"
        outcomes = list_batch_outcomes(len(batches), valid_count, len(answers), has_final_answers)
        if is_repeated and len(answers) < valid_count:
            self.repeat_stream(register.table, batches[:valid_count])
            outcomes[:valid_count] = ["committed"] * valid_count
        ends = [end for end, _ in answers] + [time.monotonic()] * (len(batches) - len(answers))
        for index, (write, outcome, end) in enumerate(zip(writes, outcomes, ends, strict=True)):
            write |= {"type": "stream" if index < valid_count else None, "outcome": outcome}
            self.writes.append(write | {"start": attempt["start"], "end": end, "message": attempt.get("message")})
        if is_repeated and valid_count > 1:
            # A second application would give the first key its earlier amount.
            self.repeat_stream(register.table, batches[:1])


def record_stream_history(client: StatementClient, is_stopped: threading.Event) -> None:
    """A stream's batches commit whole, in order and once, and none after the first error."""
    with create_history_tables(client) as tables:
        StreamRecorder(client, tables, ()).record_round(is_stopped)
