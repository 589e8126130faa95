"""Deletes a tenant or rotates its token while it has calls in flight, and creates another tenant of the same name."""

import contextlib
import random
import subprocess
import threading
import time
from pathlib import Path

import pyarrow
from connection import REQUEST_ERRORS, Connection, finish_upload
from recorder import RETRY_DELAY_SECONDS, RETRY_TIMEOUT_SECONDS, WRITE_TIMEOUT_SECONDS, run_request
from scenarios import count_steps, repeat_in_background
from statement_client import RETRIABLE_OUTCOMES, StatementClient

NOTES_DEFINITION = "CREATE TABLE notes (id BIGINT PRIMARY KEY, body VARCHAR) WITH (shard_count = 3)"
INGESTED_KEY, PRIVATE_KEY = -1, 5000
# docs/operations.md gives every node about a second to refuse a rotated token.
TOKEN_EXPIRY_SECONDS = 3


class TenantCommands:
    """Runs the tenant commands for the one tenant name of a round."""

    def __init__(self, executable: Path, token_file: Path, admin: StatementClient) -> None:
        self.executable = executable
        self.admin = admin
        self.addresses = [connection.address for connection in admin.connections]
        self.options = [f"--token-file={token_file}", f"--retry-seconds={RETRY_TIMEOUT_SECONDS:.0f}"]
        self.options += [f"--address={address}" for address in self.addresses]

    def run_command(self, name: str) -> str:
        command = [self.executable, "tenant", name, f"deleted_{self.admin.round_id}", *self.options]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.strip()

    def create_client(self, token: str) -> StatementClient:
        connections = [Connection(address, token) for address in self.addresses]
        return StatementClient(self.admin.recorder, connections, self.admin.round_id)

    def create_tenant(self) -> StatementClient:
        with contextlib.suppress(subprocess.CalledProcessError):
            return self.create_client(self.run_command("create"))
        # An attempt whose response was lost has created the tenant.
        return self.create_client(self.run_command("rotate-token"))


def check_tenant_deletion(
    executable: Path, token_file: Path, admin: StatementClient, is_stopped: threading.Event
) -> None:
    """The old token is refused by every node, and the new tenant inherits no table, row or request id."""
    tenant = TenantCommands(executable, token_file, admin)
    for _ in count_steps(10, is_stopped):
        client = tenant.create_tenant()
        client.check_query("new_tenant_is_empty", "SHOW TABLES", [])
        client.execute_statement("CREATE TABLE items (id BIGINT PRIMARY KEY) WITH (shard_count = 3)")
        client.ingest_rows("items", {"id": range(100)})
        client.execute_statement("INSERT INTO items SELECT id + 100 FROM items")
        client.check_query("new_tenant_stores_rows", "SELECT id FROM items", [(key,) for key in range(200)])

        def send_rows(client: StatementClient = client) -> None:
            request = client.create_ingest("items", pyarrow.table({"id": range(200, 2000)}))
            client.send_attempt(lambda node, _: request(node, 1))

        with repeat_in_background(send_rows):
            is_stopped.wait(3)
            tenant.run_command("delete")
        for connection in client.connections:
            attempt = run_request(connection, lambda node: node.run_statement("SELECT 1", WRITE_TIMEOUT_SECONDS))
            if attempt["outcome"] != "unavailable":
                client.check_value("deleted_token_is_refused", "unauthenticated", attempt["outcome"])


class OpenCalls:
    """An unfinished query, ingest and prepared DELETE of the table notes, on one node."""

    def __init__(self, node: Connection) -> None:
        self.rows = pyarrow.table({"id": [INGESTED_KEY], "body": ["old token"]})
        self.keys = pyarrow.table({"id": [PRIVATE_KEY]})
        self.private_read_count = 0
        delete_handle = node.prepare_statement("DELETE FROM notes WHERE id = ?", WRITE_TIMEOUT_SECONDS)
        query_handle = node.prepare_statement("SELECT id, body FROM notes WHERE id >= ?", WRITE_TIMEOUT_SECONDS)
        # The results exceed the flow control window, so the node evaluates the last parameter rows when they are read.
        self.results = node.open_prepared_query(query_handle, pyarrow.table({"id": [0] * 100}), RETRY_TIMEOUT_SECONDS)
        self.ingest = node.open_ingest("notes", self.rows.schema, RETRY_TIMEOUT_SECONDS)
        self.deletion = node.open_prepared_update(delete_handle, self.keys.schema, RETRY_TIMEOUT_SECONDS)
        self.ingest[0].write_table(self.rows.schema.empty_table())
        self.deletion[0].write_table(self.keys.schema.empty_table())

    def finish_calls(self) -> None:
        """Ignores the calls' errors, because only their effects are checked."""
        with contextlib.suppress(*REQUEST_ERRORS):
            for chunk in self.results:
                self.private_read_count += chunk.data["id"].to_pylist().count(PRIVATE_KEY)
        for upload, rows in ((self.ingest, self.rows), (self.deletion, self.keys)):
            with contextlib.suppress(*REQUEST_ERRORS):
                finish_upload(upload, rows)


def check_open_calls(executable: Path, token_file: Path, admin: StatementClient, is_stopped: threading.Event) -> None:
    """A call that was opened with a token reads and changes nothing after the token's rotation or tenant's deletion."""
    tenant = TenantCommands(executable, token_file, admin)
    client = tenant.create_tenant()
    client.execute_statement(NOTES_DEFINITION)
    for _ in count_steps(10, is_stopped):
        client.ingest_rows("notes", {"id": range(400), "body": [random.randbytes(500).hex() for _ in range(400)]})
        client.execute_statement(f"DELETE FROM notes WHERE id = {PRIVATE_KEY}")
        opening = run_request(random.choice(client.connections), OpenCalls)
        client.check_outcome(opening, ("ok", *RETRIABLE_OUTCOMES))
        if opening["outcome"] != "ok":
            time.sleep(RETRY_DELAY_SECONDS)
            continue
        event_name = random.choice(("deletion", "rotation"))
        if event_name == "deletion":
            tenant.run_command("delete")
            client = tenant.create_tenant()
            client.execute_statement(NOTES_DEFINITION)
        else:
            batch_numbers, client = client.batch_numbers, tenant.create_client(tenant.run_command("rotate-token"))
            client.batch_numbers = batch_numbers
            time.sleep(TOKEN_EXPIRY_SECONDS)
        client.ingest_rows("notes", {"id": [PRIVATE_KEY], "body": ["new token"]})
        opening["result"].finish_calls()
        sql = f"SELECT id FROM notes WHERE id IN ({INGESTED_KEY}, {PRIVATE_KEY})"
        actual = {"read_count": opening["result"].private_read_count, "keys": client.run_query(sql)}
        client.check_value(f"open_calls_after_{event_name}", {"read_count": 0, "keys": [[PRIVATE_KEY]]}, actual)
    tenant.run_command("delete")
