"""Checks that one commit order explains a history of writes and queries.

A register is a set of rows on several shards. One writer changes it in steps, and each step gives it totals (a row
count and a sum) that no other step and no part of a step gives. A query returns the totals of every register, which
identify the last step that it saw of each. The history has a commit order exactly if the graph of these constraints
and of real time has no cycle.

A write has register, totals, start, end and an outcome: committed, aborted or unknown. The writes of a register are
listed in the order in which they must commit, the committed ones first. A query has start, end and rows of
[register, *totals], one for each table that has rows of the register.
"""

import bisect
import graphlib
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from model import Event, Totals

EMPTY_TOTALS = (0, 0)

# A name and a description.
Violation = tuple[str, str]


class HistoryChecker:
    """A graph node is an index of operations, or the negative of a 1-based index of the sorted end times."""

    def __init__(self, writes: Sequence[Event], queries: Sequence[Event]) -> None:
        self.operations = [*writes, *queries]
        self.query_nodes = range(len(writes), len(self.operations))
        self.graph: graphlib.TopologicalSorter[int] = graphlib.TopologicalSorter()
        self.write_nodes_by_register: dict[int, list[int]] = defaultdict(list)
        for node, write in enumerate(writes):
            self.write_nodes_by_register[write["register"]].append(node)

    def find_violations(self) -> Iterator[Violation]:
        self.add_real_time_edges()
        for write_nodes in self.write_nodes_by_register.values():
            for node, next_node in itertools.pairwise(write_nodes):
                self.graph.add(next_node, node)
        for node in self.query_nodes:
            totals_by_register: dict[int, Totals] = {}
            for register, row_count, amount in self.operations[node]["rows"]:
                other_row_count, other_amount = totals_by_register.get(register, EMPTY_TOTALS)
                totals_by_register[register] = (other_row_count + row_count, other_amount + amount)
            for register in totals_by_register.keys() | self.write_nodes_by_register.keys():
                yield from self.add_observation(node, register, totals_by_register.get(register, EMPTY_TOTALS))
        try:
            self.graph.prepare()
        except graphlib.CycleError as error:
            yield "no_commit_order", " precedes ".join(self.describe_node(node) for node in error.args[1] if node >= 0)

    def add_real_time_edges(self) -> None:
        """Orders each operation after those that ended before its start, through a chain of end times."""
        ends = sorted(
            (operation["end"], node)
            for node, operation in enumerate(self.operations)
            if operation.get("outcome", "committed") == "committed"
        )
        for number, (_, node) in enumerate(ends, 1):
            self.graph.add(-number, node)
        for number, next_number in itertools.pairwise(range(1, len(ends) + 1)):
            self.graph.add(-next_number, -number)
        for node, operation in enumerate(self.operations):
            if ended_count := bisect.bisect_left(ends, (operation["start"], 0)):
                self.graph.add(node, -ended_count)

    def add_observation(self, query_node: int, register: int, totals: Totals) -> Iterator[Violation]:
        write_nodes = self.write_nodes_by_register.get(register, [])
        valid_totals = [EMPTY_TOTALS, *(tuple(self.operations[node]["totals"]) for node in write_nodes)]
        if totals not in valid_totals:
            writes = ", ".join(map(self.describe_node, write_nodes))
            yield "partial_write_visible", f"{self.describe_node(query_node)} saw {totals=} after {writes}"
            return
        step_count = valid_totals.index(totals)
        if step_count > 0:
            write_node = write_nodes[step_count - 1]
            self.graph.add(query_node, write_node)
            if self.operations[write_node]["outcome"] == "aborted":
                yield "aborted_write_visible", f"{self.describe_node(query_node)} saw {self.describe_node(write_node)}"
        if step_count < len(write_nodes):
            self.graph.add(write_nodes[step_count], query_node)

    def describe_node(self, node: int) -> str:
        return str({key: value for key, value in self.operations[node].items() if key != "rows"})


def find_append_violations(writes: Sequence[Event], queries: Sequence[Event]) -> Iterator[Violation]:
    """Each write appends its id to two lists, and a query's rows are those lists. The last query follows all writes."""
    final_ids = queries[-1]["rows"][0]
    violations = [
        ("partial_write_visible", f"{query} is not twice a prefix of {final_ids=}")
        for query in queries
        if query["rows"] != [final_ids[: len(query["rows"][0])]] * 2
    ]
    writes_by_id, id_counts = {write["id"]: write for write in writes}, Counter(final_ids)
    for write_id in writes_by_id.keys() | id_counts.keys():
        write, id_count = writes_by_id.get(write_id, {"id": write_id, "outcome": "aborted"}), id_counts[write_id]
        if id_count > 1:
            violations.append(("write_applied_twice", str(write)))
        elif id_count and write["outcome"] == "aborted":
            violations.append(("aborted_write_visible", str(write)))
        elif not id_count and write["outcome"] == "committed":
            violations.append(("lost_update", str(write)))
    if violations:
        yield from violations
        return
    steps = [
        writes_by_id[write_id] | {"register": 0, "totals": [length, 0]} for length, write_id in enumerate(final_ids, 1)
    ]
    observations = [query | {"rows": [[0, len(query["rows"][0]), 0]]} for query in queries]
    yield from HistoryChecker(steps, observations).find_violations()
