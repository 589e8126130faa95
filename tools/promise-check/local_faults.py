"""The faults of a run on one machine. Each function returns when its fault has ended."""

import itertools
import random
import shutil
import signal
import time
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from local_cluster import Link, LocalCluster

FAULT_SECONDS = 12
SPLIT_SECONDS = 25
# Above the gap limit of 15 s, so that a stall for the whole fault is a violation.
LINK_FAULT_SECONDS = 25
SLOW_LINK_BYTES_PER_SECOND = 128 * 1024
SLOW_STORE_BYTES_PER_SECOND = 16 * 1024 * 1024


class Fault(NamedTuple):
    # A key of MAX_GAP_SECONDS in monitor_checker.py.
    scope: str
    inject: Callable[[LocalCluster, Sequence[str]], None]
    select_processes: Callable[[LocalCluster], Sequence[str]]


def interrupt_processes(cluster: LocalCluster, names: Sequence[str]) -> None:
    """Does not wait for the restarted processes, because the scopes cluster and pool end at their start."""
    cluster.stop_processes(names)
    time.sleep(FAULT_SECONDS)
    cluster.start_processes(names)


def kill_processes(cluster: LocalCluster, names: Sequence[str]) -> None:
    interrupt_processes(cluster, names)
    cluster.wait_for_health(names)


def restart_processes(cluster: LocalCluster, names: Sequence[str]) -> None:
    cluster.stop_processes(names, signal.SIGTERM)
    cluster.start_processes(names)
    cluster.wait_for_health(names)


def erase_disks(cluster: LocalCluster, names: Sequence[str]) -> None:
    cluster.stop_processes(names)
    for name in names:
        shutil.rmtree(cluster.directory / name)
    cluster.start_processes(names)
    cluster.wait_for_health(names)


def pause_processes(cluster: LocalCluster, names: Sequence[str]) -> None:
    cluster.send_signal(names, signal.SIGSTOP)
    time.sleep(FAULT_SECONDS)
    cluster.send_signal(names, signal.SIGCONT)
    cluster.wait_for_health(names)


def separate_processes(cluster: LocalCluster, names: Sequence[str], peers: Sequence[str], seconds: float) -> None:
    """Separates names from the other peers. Clients still reach every process."""
    others = [name for name in peers if name not in names]
    cluster.drop_packets([*itertools.product(names, others), *itertools.product(others, names)])
    time.sleep(seconds)
    cluster.drop_packets([])
    cluster.wait_for_health(peers)


def partition_processes(cluster: LocalCluster, names: Sequence[str]) -> None:
    separate_processes(cluster, names, cluster.names, FAULT_SECONDS)


def split_group(cluster: LocalCluster, names: Sequence[str]) -> None:
    separate_processes(cluster, names, cluster.nodes, SPLIT_SECONDS)


def drop_links(cluster: LocalCluster, links: Iterable[Link], direction: str | None = None) -> None:
    cluster.drop_packets(links, direction)
    time.sleep(LINK_FAULT_SECONDS)
    cluster.drop_packets([])
    cluster.wait_for_health(cluster.names)


def slow_links(cluster: LocalCluster, links: Iterable[Link], direction: str | None, bytes_per_second: int) -> None:
    with cluster.limit_rate(links, direction, bytes_per_second):
        time.sleep(LINK_FAULT_SECONDS)
    cluster.wait_for_health(cluster.names)


def list_outbound_links(names: Sequence[str], peers: Sequence[str]) -> list[Link]:
    return [(name, peer) for name in names for peer in peers if peer not in names]


def list_inbound_links(names: Sequence[str], peers: Sequence[str]) -> list[Link]:
    return [(peer, name) for name, peer in list_outbound_links(names, peers)]


def block_calls_to_peers(cluster: LocalCluster, names: Sequence[str]) -> None:
    drop_links(cluster, list_outbound_links(names, cluster.nodes))


def block_inbound_calls(cluster: LocalCluster, names: Sequence[str]) -> None:
    """Clients still reach names, and the connections that names open still work."""
    drop_links(cluster, list_inbound_links(names, cluster.names))


def drop_store_responses(cluster: LocalCluster, names: Sequence[str]) -> None:
    """The store executes the requests on open connections, but names never learn the results."""
    drop_links(cluster, list_outbound_links(names, cluster.blob_servers), "reply")


def slow_uploads(cluster: LocalCluster, names: Sequence[str]) -> None:
    slow_links(cluster, list_outbound_links(names, cluster.blob_servers), "original", SLOW_LINK_BYTES_PER_SECOND)


def slow_all_links(cluster: LocalCluster, names: Sequence[str]) -> None:
    links = list_outbound_links(names, cluster.names) + list_inbound_links(names, cluster.names)
    slow_links(cluster, links, None, SLOW_LINK_BYTES_PER_SECOND)


def slow_store(cluster: LocalCluster, names: Sequence[str]) -> None:
    slow_links(cluster, list_inbound_links(names, cluster.names), None, SLOW_STORE_BYTES_PER_SECOND)


def select_node(cluster: LocalCluster) -> list[str]:
    return [random.choice(cluster.nodes)]


def select_log_leader(cluster: LocalCluster) -> list[str]:
    return [cluster.find_leader(cluster.nodes, "mergepool_wal_led_streams")]


def select_blob_leader(cluster: LocalCluster) -> list[str]:
    return [cluster.find_leader(cluster.blob_servers, "mergepool_blob_is_leader")]


def select_active_scheduler(cluster: LocalCluster) -> list[str]:
    return [cluster.find_leader(cluster.schedulers, "mergepool_scheduler_active")]


FAULTS = {
    "node-kill": Fault("storage_node", kill_processes, select_node),
    "blob-leader-partition": Fault("blob_server", partition_processes, select_blob_leader),
    "log-leader-pause": Fault("storage_node", pause_processes, select_log_leader),
    "scheduler-kill": Fault("scheduler", kill_processes, select_active_scheduler),
    "node-partition": Fault("storage_node", partition_processes, select_node),
    "log-leader-restart": Fault("storage_node", restart_processes, select_log_leader),
    "blob-leader-kill": Fault("blob_server", kill_processes, select_blob_leader),
    "group-split": Fault("storage_node", split_group, lambda cluster: cluster.nodes[::2]),
    "executor-pause": Fault("executor", pause_processes, lambda cluster: cluster.executors[:1]),
    "log-leader-kill": Fault("storage_node", kill_processes, select_log_leader),
    "pool-outage": Fault("pool", interrupt_processes, lambda cluster: cluster.schedulers + cluster.executors),
    "two-empty-node-disks": Fault("storage_node", erase_disks, lambda cluster: random.sample(cluster.nodes, 2)),
    "blob-leader-pause": Fault("blob_server", pause_processes, select_blob_leader),
    "cluster-outage": Fault("cluster", interrupt_processes, lambda cluster: cluster.names),
    "log-leader-inbound-partition": Fault("storage_node", block_inbound_calls, select_log_leader),
    "log-leader-slow-upload": Fault("storage_node", slow_uploads, select_log_leader),
    "node-outbound-partition": Fault("storage_node", block_calls_to_peers, select_node),
    "blob-leader-inbound-partition": Fault("blob_server", block_inbound_calls, select_blob_leader),
    "node-slow-link": Fault("storage_node", slow_all_links, select_node),
    "log-leader-lost-store-responses": Fault("storage_node", drop_store_responses, select_log_leader),
    "slow-store": Fault("slow_store", slow_store, lambda cluster: cluster.blob_servers),
}
