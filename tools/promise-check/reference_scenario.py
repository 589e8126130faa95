"""Applies one random sequence of statements to a table and to SQLite, and compares queries after each."""

import random
import sqlite3
import threading
from collections.abc import Callable
from typing import NamedTuple

import pyarrow
from connection import RequestId
from statement_client import Request, StatementClient

STEP_COUNT = 150
PARTITION_COUNT = 6
KEY_COUNT = 1500
MAX_BIGINT = 2**63 - 1
OPTIONAL_COLUMN_NAMES = ("extra_a", "extra_b", "extra_c")
KEY_COLUMN_NAMES = ("part", "id", "label")
FIXED_COLUMN_NAMES = (*KEY_COLUMN_NAMES, "amount")


class CompletedWrite(NamedTuple):
    description: str
    request: Request
    result: list[list] | None
    # A repeat may be refused once a name has been removed.
    removed_name_count: int


def draw_key() -> int:
    return int(KEY_COUNT * random.random() ** 2)


def create_label(key: int) -> str:
    return "label-" * (key % 5) + str(key % 97)


class ReferenceScenario:
    def __init__(self, client: StatementClient, has_distribution: bool = False) -> None:
        self.client = client
        self.has_distribution = has_distribution
        self.reference = sqlite3.connect(":memory:")
        self.table_name = f"reference_{client.round_id}"
        self.optional_columns: list[str] = []
        self.completed_writes: list[CompletedWrite] = []
        self.removed_name_count = 0

    def complete_write(self, description: str, request: Request) -> list[list]:
        result = self.client.complete_request(description, request)
        self.completed_writes.append(CompletedWrite(description, request, result, self.removed_name_count))
        return result

    def execute_definition(self, sql: str, reference_sql: str | None = None) -> None:
        self.complete_write(sql, self.client.create_statement(sql))
        self.reference.execute(reference_sql or sql)

    def execute_mutation(self, sql: str, reference_sql: str | None = None) -> None:
        result = self.complete_write(sql, self.client.create_statement(sql))
        row_count = self.reference.execute(reference_sql or sql.replace("INSERT", "INSERT OR REPLACE")).rowcount
        self.client.check_value("row_count", [[row_count]], result)

    def expect_failure(self, description: str, request: Request) -> None:
        attempts = self.client.send_request(description, request, random.randint(1, 2))
        self.client.check_value("invalid_write_fails", False, any(attempt["outcome"] == "ok" for attempt in attempts))

    def draw_column(self) -> str:
        return random.choice(["amount", *self.optional_columns])

    def draw_condition(self) -> str:
        key, part = draw_key(), random.randrange(PARTITION_COUNT)
        keys = [draw_key() for _ in range(8)]
        labels = tuple(map(create_label, keys))
        return random.choice(
            (
                f"id BETWEEN {key} AND {key + random.randrange(300)}",
                f"part = {part} AND id >= {key}",
                f"part = {part} AND id = {key % 20} AND label = '{create_label(key % 20)}'",
                f"part IN ({part}, {part + 1}) AND id IN {tuple(keys)} AND label IN {labels}",
                f"id = {key % 20}",
                f"label = '{create_label(key)}' AND part = {part}",
                f"id % 7 = {key % 7}",
                f"label > '{create_label(key)}' AND part < {part}",
                f"{self.draw_column()} < {random.randrange(300)}",
                f"{self.draw_column()} IS NULL AND part = {part}",
            )
        )

    def create_table(self) -> None:
        key_names = random.sample(KEY_COLUMN_NAMES, len(KEY_COLUMN_NAMES))
        key = ", ".join(key_names)
        sql = f"CREATE TABLE {self.table_name} (part INT, id BIGINT, label VARCHAR, amount BIGINT, PRIMARY KEY ({key}))"
        options = f"PARTITION BY (part) WITH (shard_count = {random.choice((1, 3, 8))})"
        if self.has_distribution:
            options += f" DISTRIBUTED BY ({', '.join(key_names[: random.randint(1, len(key_names))])})"
        self.execute_definition(f"{sql} {options}", sql)

    def ingest_rows(self, request_id: RequestId | None = None) -> None:
        names = [*FIXED_COLUMN_NAMES, *(name for name in self.optional_columns if random.random() < 0.8)]
        insert = f"INSERT OR REPLACE INTO {self.table_name} ({', '.join(names)}) VALUES ({', '.join('?' * len(names))})"
        delete = f"DELETE FROM {self.table_name} WHERE part = ? AND id = ? AND label = ?"
        rows = []
        for _ in range(random.choice((3, 100, 1500))):
            key, is_deleted = draw_key(), random.random() < 0.15
            values = [random.randrange(PARTITION_COUNT), key, create_label(key)]
            values += [random.randrange(1000) for _ in names[len(values) :]]
            self.reference.execute(*((delete, values[:3]) if is_deleted else (insert, values)))
            rows.append(dict(zip(names, values, strict=True), _deleted=is_deleted))
        request = self.client.create_ingest(self.table_name, pyarrow.Table.from_pylist(rows), request_id)
        self.complete_write(f"ingest {len(rows)} rows from {rows[0]}, request_id={request_id}", request)

    def reuse_batch_number(self) -> None:
        self.ingest_rows((f"restarted-{self.client.round_id}", random.randint(1, 3)))

    def insert_constants(self) -> None:
        keys = random.sample(range(50), 10)
        rows = [(key % PARTITION_COUNT, key, create_label(key), random.randrange(1000)) for key in keys]
        values = ", ".join(map(str, rows))
        self.execute_mutation(f"INSERT INTO {self.table_name} ({', '.join(FIXED_COLUMN_NAMES)}) VALUES {values}")

    def insert_selection(self) -> None:
        values = ", ".join(["part", f"id + {random.randint(1, 1000)}", "label", "amount + 1", *self.optional_columns])
        self.execute_mutation(
            f"INSERT INTO {self.table_name} SELECT {values} FROM {self.table_name}"
            " ORDER BY id DESC, part, label LIMIT 100"
        )

    def update_rows(self) -> None:
        column = self.draw_column()
        value = random.choice((f"coalesce({column}, 0) + 1", random.randrange(1000)))
        self.execute_mutation(f"UPDATE {self.table_name} SET {column} = {value} WHERE {self.draw_condition()}")

    def update_by_subquery(self) -> None:
        subquery = f"SELECT id FROM {self.table_name} ORDER BY amount, id LIMIT 20"
        self.execute_mutation(f"UPDATE {self.table_name} SET amount = amount + 500 WHERE id IN ({subquery})")

    def delete_rows(self) -> None:
        self.execute_mutation(f"DELETE FROM {self.table_name} WHERE {self.draw_condition()}")

    def delete_by_subquery(self) -> None:
        subquery = f"SELECT id FROM {self.table_name} ORDER BY id LIMIT 20"
        self.execute_mutation(f"DELETE FROM {self.table_name} WHERE id IN ({subquery})")

    def update_by_join(self) -> None:
        totals = f"SELECT id AS key_id, sum(amount % 100) AS total FROM {self.table_name} GROUP BY id"
        self.execute_mutation(
            f"UPDATE {self.table_name} SET amount = total FROM ({totals}) AS totals"
            f" WHERE id = key_id + 1 AND part = {random.randrange(PARTITION_COUNT)}"
        )

    def delete_by_correlation(self) -> None:
        table = self.table_name
        subquery = f"SELECT 1 FROM {table} AS other WHERE other.id = {table}.id + 1 AND other.amount < 50"
        sql = f"DELETE FROM {table} WHERE EXISTS ({subquery})"
        row_ids = f"SELECT rowid FROM {table} WHERE id + 1 IN (SELECT id FROM {table} WHERE amount < 50)"
        # SQLite would scan the table once for each row.
        self.execute_mutation(sql, f"DELETE FROM {table} WHERE rowid IN ({row_ids})")

    def overflow_update(self) -> None:
        """Only the rows with the highest amount overflow."""
        (maximum,) = self.reference.execute(f"SELECT max(amount) FROM {self.table_name}").fetchone()
        if maximum:
            sql = f"UPDATE {self.table_name} SET amount = amount + {MAX_BIGINT - maximum + 1}"
            # An abandoned attempt may still run, and would be valid after later writes, so none is abandoned early.
            request = self.client.create_statement(sql)
            self.expect_failure(sql, lambda node, _: request(node, 60))

    def ingest_null_key(self) -> None:
        rows = pyarrow.table({"part": [0] * 100, "id": [*range(99), None], "label": ["invalid"] * 100})
        self.expect_failure("ingest a NULL key", self.client.create_ingest(self.table_name, rows))

    def repeat_write(self) -> None:
        write = self.completed_writes[-1 - int(len(self.completed_writes) * random.random() ** 3)]
        description = f"repeat {write.description}"
        if write.removed_name_count == self.removed_name_count:
            result = self.client.complete_request(description, write.request)
            self.client.check_value("repeated_row_count", write.result, result)
        else:
            self.client.send_request(description, write.request)

    def recreate_table(self) -> None:
        """The request ids of row changes end with their table."""
        self.completed_writes = [
            write for write in self.completed_writes if write.description.startswith(("CREATE", "DROP", "TRUNCATE"))
        ]
        self.removed_name_count += 1
        self.optional_columns = []
        self.execute_definition(f"DROP TABLE {self.table_name}")
        self.create_table()

    def truncate_table(self) -> None:
        self.execute_definition(f"TRUNCATE {self.table_name}", f"DELETE FROM {self.table_name}")

    def drop_partition(self) -> None:
        condition = f"part {random.choice('==<')} {random.randrange(PARTITION_COUNT)}"
        self.execute_definition(
            f"ALTER TABLE {self.table_name} DROP PARTITION ({condition})",
            f"DELETE FROM {self.table_name} WHERE {condition}",
        )

    def alter_column(self) -> None:
        name = random.choice(OPTIONAL_COLUMN_NAMES)
        if name in self.optional_columns:
            self.optional_columns.remove(name)
            change = f"DROP COLUMN {name}"
        else:
            is_rename = self.optional_columns and random.random() < 0.3
            change = f"RENAME COLUMN {self.optional_columns[-1]} TO {name}" if is_rename else f"ADD {name} BIGINT"
            self.optional_columns = [*self.optional_columns[: -1 if is_rename else None], name]
        self.removed_name_count += not change.startswith("ADD")
        # An earlier INSERT without a column list no longer fits the table.
        self.removed_name_count += any(" SELECT part" in write.description for write in self.completed_writes)
        self.execute_definition(f"ALTER TABLE {self.table_name} {change}")

    def rename_table(self) -> None:
        self.removed_name_count += 1
        self.execute_definition(f"ALTER TABLE {self.table_name} RENAME TO {self.table_name}r")
        self.table_name += "r"

    def compare_queries(self, step_name: str) -> None:
        table, column, condition = self.table_name, self.draw_column(), self.draw_condition()
        aggregates = f"count(*), count({column}), sum({column}), min({column}), max(id), min(label), min(part)"
        join_key = ", ".join(random.sample(KEY_COLUMN_NAMES, random.randint(1, len(KEY_COLUMN_NAMES))))
        queries = (
            f"SELECT * FROM {table} WHERE {condition}",
            f"SELECT count(*) FROM {table}",
            f"SELECT {aggregates} FROM {table}",
            f"SELECT {aggregates} FROM {table} WHERE {condition}",
            f"SELECT part, {aggregates} FROM {table} GROUP BY part",
            f"SELECT label, count(DISTINCT {column}) FROM {table} WHERE {condition} GROUP BY label",
            f"SELECT * FROM {table} ORDER BY {', '.join(random.sample(FIXED_COLUMN_NAMES, 4))} LIMIT 30",
            f"SELECT * FROM {table} ORDER BY id DESC, part DESC, label DESC LIMIT 30",
            f"SELECT count(*), sum(b.{column}) FROM {table} a JOIN {table} b ON a.id = b.id AND a.part = b.part + 1",
            f"SELECT count(*), sum(b.{column}) FROM {table} a JOIN {table} b USING ({join_key}) WHERE a.id < 50",
            f"SELECT count(*) FROM {table} WHERE id NOT IN (SELECT id FROM {table} WHERE {condition})",
        )
        checks = [(f"rows_after_{step_name}", f"SELECT * FROM {table}")]
        for name, sql in checks + [("query_result", sql) for sql in random.sample(queries, 2)]:
            self.client.check_query(name, sql, self.reference.execute(sql).fetchall())

    def run_steps(self, weights: dict[Callable[[], None], float], is_stopped: threading.Event) -> None:
        self.create_table()
        for step in random.choices(list(weights), list(weights.values()), k=STEP_COUNT):
            if is_stopped.is_set():
                break
            step()
            # A query makes the owners catch up with the log, so some steps follow each other without one.
            if random.random() < 0.7:
                self.compare_queries(step.__name__)
        self.compare_queries("last_step")
        self.execute_definition(f"DROP TABLE {self.table_name}")

    def get_write_weights(self) -> dict[Callable[[], None], float]:
        weights = {self.ingest_rows: 6, self.repeat_write: 5, self.update_rows: 2, self.ingest_null_key: 0.3}
        steps = (self.reuse_batch_number, self.insert_constants, self.insert_selection, self.update_by_subquery)
        return weights | dict.fromkeys((*steps, self.delete_rows, self.delete_by_subquery, self.overflow_update), 1)


def check_writes(client: StatementClient, is_stopped: threading.Event) -> None:
    scenario = ReferenceScenario(client)
    scenario.run_steps(scenario.get_write_weights(), is_stopped)


def check_definitions(client: StatementClient, is_stopped: threading.Event) -> None:
    scenario = ReferenceScenario(client, has_distribution=True)
    weights = {scenario.alter_column: 2, scenario.drop_partition: 2, scenario.truncate_table: 0.4}
    weights |= {scenario.rename_table: 0.2, scenario.recreate_table: 0.2}
    weights |= {scenario.update_by_join: 1, scenario.delete_by_correlation: 1}
    scenario.run_steps(scenario.get_write_weights() | weights, is_stopped)
