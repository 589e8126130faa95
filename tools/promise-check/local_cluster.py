"""One group's roles as separate processes, in a network namespace of their own."""

import contextlib
import http.client
import os
import re
import signal
import subprocess
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

FIRST_PORT = 11000
# nftables selects a process's connections by its group id.
FIRST_GROUP_ID = 5000
# A fault lasts until its servers are healthy, so this also limits the time in which its gap limit applies.
HEALTH_TIMEOUT_SECONDS = 90
STOP_TIMEOUT_SECONDS = 60
# Each JVM sizes itself as on a machine with this much memory. The storage nodes' size is a parameter.
MEMORY_MIB_BY_ROLE = {"blob-server": 2048, "scheduler": 1024, "executor": 12288}
# An executor has a slot for each CPU. With fewer, the scenarios' jobs saturate the pool.
EXECUTOR_CPU_COUNT, OTHER_CPU_COUNT = 4, 2
# The traffic class of the packets that limit_rate selects.
SLOW_CLASS_ID = "1:1"

# The connections that the first process opens to the second.
Link = tuple[str, str]


def create_names(role: str, count: int) -> list[str]:
    return [f"{role}-{index + 1}" for index in range(count)]


class LocalCluster:
    """Needs root, ip, tc and nft. It moves the calling thread, and so its later child processes, to a new namespace."""

    def __init__(
        self, executable: Path, directory: Path, node_count: int, node_memory_mib: int, node_flags: Sequence[str]
    ) -> None:
        os.unshare(os.CLONE_NEWNET)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.executable = executable
        self.directory = directory
        self.node_flags = node_flags
        self.memory_mib_by_role = MEMORY_MIB_BY_ROLE | {"storage-node": node_memory_mib}
        self.blob_servers = create_names("blob-server", 3)
        self.schedulers = create_names("scheduler", 2)
        self.executors = create_names("executor", 2)
        self.nodes = create_names("storage-node", node_count)
        self.names = self.blob_servers + self.schedulers + self.executors + self.nodes
        # A process has its service port, then its status port, then its replication or PostgreSQL port.
        self.ports = {name: FIRST_PORT + 3 * index for index, name in enumerate(self.names)}
        self.address_options = [f"--address=127.0.0.1:{self.ports[name]}" for name in self.nodes]
        self.store_endpoints = [f"http://127.0.0.1:{self.ports[name]}" for name in self.blob_servers]
        self.processes: dict[str, subprocess.Popen] = {}
        self.unhealthy_names: set[str] = set()
        self.failures: list[str] = []
        self.secrets_file = directory / "secrets.json"
        self.admin_token_file = directory / "admin.token"
        self.run_command("secrets", "generate", self.secrets_file)
        self.admin_token_file.write_text(self.run_command("secrets", "admin-token", self.secrets_file))
        self.drop_packets([])

    def run_command(self, *arguments: str | Path) -> str:
        return subprocess.run([self.executable, *arguments], stdout=subprocess.PIPE, text=True, check=True).stdout

    def run_admin_command(self, *arguments: str) -> str:
        options = [f"--token-file={self.admin_token_file}", "--retry-seconds=300", *self.address_options]
        return self.run_command(*arguments, *options)

    def create_flags(self, role: str, name: str) -> list[str]:
        port, directory = f"--port={self.ports[name]}", f"--data-directory={self.directory / name}"
        stores = [f"--store-endpoint={endpoint}" for endpoint in self.store_endpoints]
        schedulers = [f"--scheduler=127.0.0.1:{self.ports[each]}" for each in self.schedulers]
        peers = [f"--peer={each}=127.0.0.1:{self.ports[each] + 2}" for each in self.blob_servers]
        return {
            "blob-server": [port, directory, *peers],
            "scheduler": [port, *stores],
            "executor": [*schedulers, f"--spill-directory={self.directory}"],
            "storage-node": [
                port,
                f"--postgres-port={self.ports[name] + 2}",
                directory,
                *stores,
                *schedulers,
                *self.node_flags,
            ],
        }[role]

    def start_processes(self, names: Iterable[str]) -> None:
        for name in names:
            self.unhealthy_names.discard(name)
            role = name.rpartition("-")[0]
            command = [self.executable, role, f"--name={name}", f"--status-port={self.ports[name] + 1}"]
            command += [f"--secrets-file={self.secrets_file}", *self.create_flags(role, name)]
            cpu_count = EXECUTOR_CPU_COUNT if role == "executor" else OTHER_CPU_COUNT
            java_options = f"-XX:MaxRAM={self.memory_mib_by_role[role]}m -XX:ActiveProcessorCount={cpu_count}"
            with (self.directory / f"{name}.log").open("ab") as log_file:
                self.processes[name] = subprocess.Popen(
                    command,
                    stdout=log_file,
                    stderr=log_file,
                    env=os.environ | {"MERGEPOOL_JAVA_OPTIONS": java_options},
                    group=FIRST_GROUP_ID + self.names.index(name),
                )

    def send_signal(self, names: Iterable[str], signal_number: int) -> None:
        for name in names:
            self.processes[name].send_signal(signal_number)

    def stop_processes(self, names: Sequence[str], signal_number: int = signal.SIGKILL) -> None:
        self.send_signal(names, signal_number)
        for name in names:
            process = self.processes.pop(name)
            try:
                process.wait(STOP_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                self.failures.append(f"name={name} has not exited {STOP_TIMEOUT_SECONDS} s after {signal_number=}")
                process.kill()
                process.wait()

    def restart_exited_processes(self) -> None:
        """Acts as the supervisor, and adds each process that has exited by itself to failures."""
        names = [name for name, process in self.processes.items() if process.poll() is not None]
        self.failures += [f"name={name} exited with exit_code={self.processes[name].returncode}" for name in names]
        self.start_processes(names)

    def read_status_page(self, name: str, path: str) -> str | None:
        """Returns the body of a response with status 200, and otherwise None."""
        connection = http.client.HTTPConnection("127.0.0.1", self.ports[name] + 1, timeout=5)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else None
        return None

    def find_leader(self, names: Sequence[str], metric_name: str) -> str:
        """Returns the first of names with the highest value of the metric."""

        def get_value(name: str) -> float:
            text = self.read_status_page(name, "/metrics") or ""
            return sum(map(float, re.findall(rf"^{metric_name}(?:{{.*}})? (\S+)", text, re.MULTILINE)))

        return max(names, key=get_value)

    def wait_for_health(self, names: Sequence[str]) -> None:
        """Adds a process that stays unhealthy to failures, once. restart_exited_processes reports one that has exited."""
        deadline = time.monotonic() + HEALTH_TIMEOUT_SECONDS
        for name in names:
            while self.processes[name].poll() is None and name not in self.unhealthy_names:
                if self.read_status_page(name, "/health") is not None:
                    break
                if time.monotonic() > deadline:
                    self.unhealthy_names.add(name)
                    self.failures.append(f"name={name} is not healthy after {HEALTH_TIMEOUT_SECONDS} s")
                time.sleep(0.2)

    def select_packets(self, link: Link, direction: str | None) -> str:
        """Returns an nftables match. direction is original for requests, reply for responses, or None for both."""
        source, target = link
        match = f"ct mark {self.names.index(source) + 1} meta l4proto tcp"
        match += f" ct original proto-dst {{ {self.ports[target]}, {self.ports[target] + 2} }}"
        return f"{match} ct direction {direction}" if direction else match

    def replace_rules(self, output_rules: Sequence[str], input_rules: Sequence[str]) -> None:
        marks = [
            f"ct direction original meta skgid {FIRST_GROUP_ID + index} ct mark set {index + 1}"
            for index in range(len(self.names))
        ]
        lines = ["flush ruleset", "table inet faults {"]
        lines += ["chain marks {", "type filter hook output priority 0;", *marks, *output_rules, "}"]
        lines += ["chain drops {", "type filter hook input priority 0;", *input_rules, "}", "}"]
        subprocess.run(["nft", "-f", "-"], input="\n".join(lines) + "\n", text=True, check=True)

    def drop_packets(self, links: Iterable[Link], direction: str | None = None) -> None:
        """Replaces the packet filter."""
        self.replace_rules([], [f"{self.select_packets(link, direction)} drop" for link in links])

    @contextlib.contextmanager
    def limit_rate(self, links: Iterable[Link], direction: str | None, bytes_per_second: int) -> Iterator[None]:
        """Sends the packets of all links through one queue. Raises RuntimeError if that queue got no packet."""

        def run_tc(command: str) -> str:
            return subprocess.run(["tc", *command.split()], stdout=subprocess.PIPE, text=True, check=True).stdout

        slow_class = f"dev lo parent 1: classid {SLOW_CLASS_ID} htb quantum 65536"
        run_tc("qdisc replace dev lo root handle 1: htb")
        run_tc(f"class add {slow_class} rate {bytes_per_second}bps")
        rules = [f"{self.select_packets(link, direction)} meta priority set {SLOW_CLASS_ID}" for link in links]
        self.replace_rules(rules, [])
        yield
        # Deleting the queue with packets in it would add a loss to the fault.
        run_tc(f"class change {slow_class} rate 100gbit burst 64m cburst 64m")
        self.replace_rules([], [])
        time.sleep(1)
        statistics = run_tc("-statistics class show dev lo")
        run_tc("qdisc delete dev lo root")
        if not re.search(r"Sent [1-9]", statistics):
            raise RuntimeError(f"No packet matched rules={rules}: {statistics}")

    @contextlib.contextmanager
    def run_processes(self) -> Iterator[None]:
        try:
            for names in (self.blob_servers, self.schedulers + self.executors + self.nodes):
                self.start_processes(names)
                self.wait_for_health(names)
            yield
        finally:
            self.stop_processes(list(self.processes))
