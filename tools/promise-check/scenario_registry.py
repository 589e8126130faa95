"""The scenarios of the statements command, by name."""

import contextlib
import threading
import uuid
from collections.abc import Callable
from functools import partial

import scenarios
from contention_scenarios import check_guarded_subqueries, check_serial_updates
from history_scenarios import BLIND_STEPS, STATEMENT_STEPS, record_history
from large_write_scenario import record_large_history
from order_scenarios import check_feed_beside_update, check_truncation_order, check_write_skew
from recorder import Recorder
from reference_scenario import check_definitions, check_writes
from refusal_scenarios import check_refused_versions, check_refused_writes
from repeat_scenarios import check_changes_between_attempts, check_large_repeats
from statement_client import StatementClient, ViolationError
from stream_scenario import record_stream_history
from tenant_scenario import check_open_calls, check_tenant_deletion
from transaction_scenarios import record_concurrent_transactions, record_transaction_history

Scenario = Callable[[StatementClient, threading.Event], None]

SCENARIOS: dict[str, Scenario] = {
    "writes": check_writes,
    "time-keys": scenarios.check_time_keys,
    "anonymous-updates": scenarios.check_anonymous_updates,
    "many-producers": scenarios.check_many_producers,
    "large-statements": scenarios.check_large_statements,
    "definitions": check_definitions,
    "concurrent-removal": scenarios.check_concurrent_removal,
    "concurrent-alteration": scenarios.check_concurrent_alteration,
    "reused-names": scenarios.check_reused_names,
    "versions": scenarios.check_versions,
    "retention": scenarios.check_retention,
    "changes-between-attempts": check_changes_between_attempts,
    "large-repeats": check_large_repeats,
    "guarded-subqueries": check_guarded_subqueries,
    "serial-updates": check_serial_updates,
    "refused-writes": check_refused_writes,
    "refused-versions": check_refused_versions,
    "blind-history": partial(record_history, BLIND_STEPS),
    "statement-history": partial(record_history, BLIND_STEPS + STATEMENT_STEPS),
    "truncation-order": check_truncation_order,
    "write-skew": check_write_skew,
    "feed-beside-update": check_feed_beside_update,
    "stream-history": record_stream_history,
}
# These also take the connections of the PostgreSQL protocol, as their first argument.
POSTGRES_SCENARIOS = {
    "transaction-history": record_transaction_history,
    "concurrent-transactions": record_concurrent_transactions,
    "large-history": record_large_history,
}
# These also take the mergepool command and the admin token's file, as their first arguments.
TENANT_SCENARIOS = (check_tenant_deletion, check_open_calls)


def repeat_scenario(scenario: Scenario, recorder: Recorder, is_stopped: threading.Event) -> None:
    while not is_stopped.wait(1):
        with contextlib.suppress(ViolationError):
            scenario(StatementClient(recorder, recorder.connections, uuid.uuid4().hex[:8]), is_stopped)
