"""Installs the Helm chart on a real API server and checks autoscaling through a sale. See docs/kubernetes.md."""

import argparse
import base64
import json
import os
import re
import subprocess
import sys
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

from control_plane import ControlPlane, create_certificate, wait_until
from fake_kubelet import FakeKubelet, is_pod_ready

TOOL_DIRECTORY = Path(__file__).resolve().parent
ROOT_DIRECTORY = TOOL_DIRECTORY.parent.parent
DOMAIN = "test-pods.default.svc"
NODE_ADDRESSES = [f"test-node-default-{index}.{DOMAIN}:7000" for index in range(2)]
SCHEDULER_ADDRESSES = [f"test-scheduler-{index}.{DOMAIN}:7000" for index in range(2)]
MIN_EXECUTOR_COUNT = 2
MAX_EXECUTOR_COUNT = 20
STATEFUL_POD_COUNT = 7
MAX_GROWTH_SECONDS = 30


class Release:
    """The installed chart, and the commands that an operator runs against it."""

    def __init__(self, api: ControlPlane, kubelet: FakeKubelet, directory: Path) -> None:
        self.api = api
        self.directory = directory
        self.secrets_file = directory / "secrets.json"
        self.ca_argument = f"--tls-ca={directory / 'tls.crt'}"
        self.environment = os.environ | {"JAVA_TOOL_OPTIONS": f"-Djdk.net.hosts.file={kubelet.hosts_file}"}

    def start_command(self, *arguments: str | Path) -> subprocess.Popen[str]:
        with open(self.directory / f"command-{arguments[0]}.log", "ab") as log:
            command = [ROOT_DIRECTORY / "bin/mergepool", *arguments]
            return subprocess.Popen(command, env=self.environment, stdout=subprocess.PIPE, stderr=log, text=True)

    def run_command(self, *arguments: str | Path) -> str:
        process = self.start_command(*arguments)
        output, _ = process.communicate()
        if process.returncode:
            raise subprocess.CalledProcessError(process.returncode, process.args)
        return output.strip()

    def create_secrets(self) -> None:
        self.run_command("secrets", "generate", self.secrets_file)
        self.run_command("secrets", "export-executor", self.secrets_file, self.directory / "executor-secrets.json")
        self.environment["MERGEPOOL_TOKEN"] = self.run_command("secrets", "admin-token", self.secrets_file)
        create_certificate(self.directory / "tls.crt", self.directory / "tls.key", f"DNS:*.{DOMAIN}")
        (self.directory / "ca.crt").symlink_to("tls.crt")
        for name, keys in (
            ("secrets", ["secrets.json", "executor-secrets.json"]),
            ("tls", ["tls.crt", "tls.key", "ca.crt"]),
        ):
            data = {key: base64.b64encode((self.directory / key).read_bytes()).decode() for key in keys}
            self.api.call_api("POST", "/secrets", {"metadata": {"name": f"mergepool-{name}"}, "data": data})

    def run_helm(self, *arguments: str | Path) -> None:
        subprocess.run(["helm", f"--kubeconfig={self.api.kubeconfig_file}", *arguments], check=True, stdout=sys.stderr)

    def apply_chart(self, image: str) -> None:
        """Returns once every Pod runs `image` and is ready."""
        chart = [ROOT_DIRECTORY / "deploy/helm/mergepool", "--values", TOOL_DIRECTORY / "values.yaml"]
        self.run_helm("upgrade", "--install", "test", *chart, f"--set=image={image}")

        def is_complete() -> bool:
            pods = self.list_pods()
            return len(pods) >= STATEFUL_POD_COUNT + MIN_EXECUTOR_COUNT and all(
                is_pod_ready(pod) and pod["spec"]["containers"][0]["image"] == image for pod in pods
            )

        wait_until(f"all Pods run image {image}", is_complete)

    def list_pods(self) -> list[Any]:
        return self.api.call_api("GET", "/pods")["items"]

    def count_connected_executors(self) -> int:
        addresses = [f"--address={address}" for address in SCHEDULER_ADDRESSES]
        return json.loads(self.run_command("pool", "status", "--format=json", self.ca_argument, *addresses))[0][
            "executors"
        ]

    def search_logs(self, file_pattern: str, line_pattern: str) -> list[str]:
        files = self.directory.glob(file_pattern)
        return [line for file in files for line in file.read_text().splitlines() if re.search(line_pattern, line)]


def run_sale(release: Release, cleanup: ExitStack) -> dict[str, Any]:
    report_file = release.directory / "sale-report.json"
    sale = release.start_command(
        "bench",
        "run",
        TOOL_DIRECTORY / "sale.json",
        f"--node={','.join(NODE_ADDRESSES)}",
        f"--scheduler={','.join(SCHEDULER_ADDRESSES)}",
        f"--secrets-file={release.secrets_file}",
        f"--report={report_file}",
        release.ca_argument,
    )
    cleanup.callback(sale.kill)
    sale.communicate(timeout=600)
    report = json.loads(report_file.read_text())
    sale_start_seconds = json.loads((TOOL_DIRECTORY / "sale.json").read_text())["phases"][0]["duration_seconds"]
    sizes = [
        (sample["second"] - sale_start_seconds, sample["executor_count"])
        for sample in report["time_series"]
        if "executor_count" in sample
    ]
    return {
        "executors_before_sale": [count for seconds, count in sizes if seconds < 0][-1],
        "growth_seconds": min((seconds for seconds, count in sizes if count == MAX_EXECUTOR_COUNT), default=None),
        "checked_answer_count": report["checked_answer_count"],
        "installed_job_count": report["installed_job_count"],
        "failures": report["failures"],
    }


def run_check(directory: Path) -> dict[str, Any]:
    with ExitStack() as cleanup:
        api = cleanup.enter_context(closing(ControlPlane(directory)))
        api.start_processes()
        kubelet = cleanup.enter_context(closing(FakeKubelet(api, directory, ROOT_DIRECTORY)))
        release = Release(api, kubelet, directory)
        release.create_secrets()
        release.apply_chart("first")

        result = run_sale(release, cleanup)
        failures = result["failures"]
        if result["executors_before_sale"] != MIN_EXECUTOR_COUNT:
            failures.append(f"Expected {MIN_EXECUTOR_COUNT} executors before the sale")
        if result["growth_seconds"] is None or result["growth_seconds"] > MAX_GROWTH_SECONDS:
            failures.append(f"Expected {MAX_EXECUTOR_COUNT} executors within {MAX_GROWTH_SECONDS} s")
        wait_until("the pool has shrunk", lambda: len(release.list_pods()) == STATEFUL_POD_COUNT + MIN_EXECUTOR_COUNT)
        failures += release.search_logs("test-scheduler-*.log", "Lost executor|Cannot reconcile")
        failures += release.search_logs("test-node-*.log", "lostMillis")

        release.apply_chart("second")
        wait_until("the new executors connect", lambda: release.count_connected_executors() >= MIN_EXECUTOR_COUNT)
        failures += kubelet.failures
        release.run_helm("uninstall", "test")
        wait_until(
            "no executor remains", lambda: not any("executor" in pod["metadata"]["name"] for pod in release.list_pods())
        )
        return result | {"passed": not failures}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for data and logs")
    directory = parser.parse_args().output_directory.resolve()
    directory.mkdir(mode=0o700, parents=True)
    # A build needs name resolution, which later commands lack.
    subprocess.run([ROOT_DIRECTORY / "bin/build", "--if-stale"], check=True)
    result = run_check(directory)
    print(json.dumps(result, indent=2))
    sys.exit(not result["passed"])


if __name__ == "__main__":
    main()
