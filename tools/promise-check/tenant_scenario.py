"""Deletes a tenant during ingest, and creates another one of the same name."""

import contextlib
import subprocess
import threading
from pathlib import Path

import pyarrow
from connection import Connection
from recorder import RETRY_TIMEOUT_SECONDS, WRITE_TIMEOUT_SECONDS, run_request
from scenarios import count_steps, repeat_in_background
from statement_client import StatementClient


def check_tenant_deletion(
    executable: Path, token_file: Path, admin: StatementClient, is_stopped: threading.Event
) -> None:
    """The old token is refused by every node, and the new tenant inherits no table, row or request id."""
    addresses = [connection.address for connection in admin.connections]
    options = [f"--token-file={token_file}", f"--retry-seconds={RETRY_TIMEOUT_SECONDS:.0f}"]
    options += [f"--address={address}" for address in addresses]

    def run_command(name: str) -> str:
        command = [executable, "tenant", name, f"deleted_{admin.round_id}", *options]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.strip()

    def create_tenant() -> str:
        with contextlib.suppress(subprocess.CalledProcessError):
            return run_command("create")
        # An attempt whose response was lost has created the tenant.
        return run_command("rotate-token")

    for _ in count_steps(10, is_stopped):
        token = create_tenant()
        client = StatementClient(admin.recorder, [Connection(address, token) for address in addresses], admin.round_id)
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
            run_command("delete")
        for connection in client.connections:
            attempt = run_request(connection, lambda node: node.run_statement("SELECT 1", WRITE_TIMEOUT_SECONDS))
            if attempt["outcome"] != "unavailable":
                client.check_value("deleted_token_is_refused", "unauthenticated", attempt["outcome"])
