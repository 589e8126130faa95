"""The faults of a run on one machine. Each function returns when its fault has ended."""

import itertools
import random
import shutil
import signal
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple

from local_cluster import LocalCluster

FAULT_SECONDS = 12
SPLIT_SECONDS = 25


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
}
