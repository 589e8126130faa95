"""A stand-in for the kubelet that runs each Pod's command as a process of this machine.

A Pod gets a loopback address instead of a network namespace, and rewritten paths instead of mounts. A hosts file
replaces the cluster's DNS. Images, resources, security contexts, and startup and liveness probes are ignored.
"""

import base64
import os
import shutil
import ssl
import subprocess
import threading
import time
import urllib.error
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from control_plane import ControlPlane, open_url

NODE_NAME = "test-node"


@dataclass
class Container:
    process: subprocess.Popen[bytes]
    address: str
    kill_time: float | None = None


class FakeKubelet:
    def __init__(self, api: ControlPlane, directory: Path, installation_directory: Path) -> None:
        self.api = api
        self.directory = directory
        self.installation_directory = installation_directory
        self.hosts_file = directory / "hosts"
        self.addresses_by_name: dict[str, str] = {}
        self.containers_by_uid: dict[str, Container] = {}
        self.failures: list[str] = []
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.run_loop)
        self.thread.start()

    def run_loop(self) -> None:
        while not self.stop_event.wait(0.3):
            for pod in self.api.call_api("GET", "/pods")["items"]:
                try:
                    self.reconcile_pod(pod)
                except urllib.error.HTTPError as error:
                    # The Pod was deleted or replaced after the list.
                    if error.code not in (404, 409):
                        raise

    def reconcile_pod(self, pod: Any) -> None:
        name, uid = pod["metadata"]["name"], pod["metadata"]["uid"]
        if uid not in self.containers_by_uid:
            binding = {"metadata": {"name": name}, "target": {"kind": "Node", "name": NODE_NAME}}
            self.api.call_api("POST", f"/pods/{name}/binding", binding)
            index = len(self.containers_by_uid)
            address = f"127.1.{index // 250}.{index % 250 + 1}"
            self.publish_address(pod, address)
            self.containers_by_uid[uid] = Container(self.start_process(pod, address), address)
        container = self.containers_by_uid[uid]
        exit_code = container.process.poll()
        if "deletionTimestamp" in pod["metadata"]:
            self.terminate_pod(pod, container)
        elif exit_code is None:
            self.report_status(pod, "Running", probe_readiness(pod, container.address))
        elif pod["spec"]["restartPolicy"] == "Always":
            self.failures.append(f"Pod {name} exited with code {exit_code} and was restarted")
            container.process = self.start_process(pod, container.address)
        elif pod["status"]["phase"] not in ("Succeeded", "Failed"):
            if exit_code:
                self.failures.append(f"Pod {name} exited with code {exit_code}")
            self.report_status(pod, "Failed" if exit_code else "Succeeded", False)

    def terminate_pod(self, pod: Any, container: Container) -> None:
        metadata = pod["metadata"]
        if container.process.poll() is not None:
            options = {"gracePeriodSeconds": 0, "preconditions": {"uid": metadata["uid"]}}
            self.api.call_api("DELETE", f"/pods/{metadata['name']}", options)
            shutil.rmtree(self.directory / metadata["uid"])
        elif container.kill_time is None:
            container.kill_time = time.monotonic() + metadata["deletionGracePeriodSeconds"]
            container.process.terminate()
        elif time.monotonic() > container.kill_time:
            self.failures.append(f"Pod {metadata['name']} exceeded its grace period")
            container.process.kill()

    def report_status(self, pod: Any, phase: str, is_ready: bool) -> None:
        if (pod["status"]["phase"], is_pod_ready(pod)) != (phase, is_ready):
            now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
            condition = {"type": "Ready", "status": str(is_ready), "lastTransitionTime": now}
            body = {"status": {"phase": phase, "conditions": [condition]}}
            self.api.call_api("PATCH", f"/pods/{pod['metadata']['name']}/status", body)

    def publish_address(self, pod: Any, address: str) -> None:
        if "subdomain" in pod["spec"]:
            self.addresses_by_name["{hostname}.{subdomain}.default.svc".format(**pod["spec"])] = address
            new_file = self.hosts_file.with_suffix(".new")
            new_file.write_text("".join(f"{value} {name}\n" for name, value in self.addresses_by_name.items()))
            new_file.replace(self.hosts_file)

    def start_process(self, pod: Any, address: str) -> subprocess.Popen[bytes]:
        name, specification = pod["metadata"]["name"], pod["spec"]
        (container,) = specification["containers"]
        environment = {"PATH": os.environ["PATH"], "AWS_EC2_METADATA_DISABLED": "true"}
        environment["JAVA_HOME"] = os.environ.get("JAVA_HOME", "")
        environment["JAVA_TOOL_OPTIONS"] = f"-Djdk.net.hosts.file={self.hosts_file}"
        replacements = {"/opt/mergepool": str(self.installation_directory), "0.0.0.0": address}
        for variable in container["env"]:
            value = name if "valueFrom" in variable else variable["value"]
            environment[variable["name"]] = replacements[f"$({variable['name']})"] = value
        volumes = {volume["name"]: volume for volume in specification["volumes"]}
        for mount in container["volumeMounts"]:
            replacements[mount["mountPath"]] = str(self.create_volume(pod, volumes[mount["name"]]))
        if specification["automountServiceAccountToken"]:
            path = f"/serviceaccounts/{specification['serviceAccountName']}/token"
            token = self.api.call_api("POST", path, {"spec": {}})["status"]["token"]
            file = self.directory / pod["metadata"]["uid"] / "kubeconfig"
            environment["KUBECONFIG"] = str(self.api.write_kubeconfig(file, token))
        command = container["command"] + container["args"]
        for old, new in replacements.items():
            command = [argument.replace(old, new) for argument in command]
        with open(self.directory / f"{name}.log", "ab") as log:
            return subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def create_volume(self, pod: Any, volume: Any) -> Path:
        if "persistentVolumeClaim" in volume:
            directory = self.directory / volume["persistentVolumeClaim"]["claimName"]
        else:
            directory = self.directory / pod["metadata"]["uid"] / volume["name"]
        directory.mkdir(parents=True, exist_ok=True)
        if "secret" in volume:
            data = self.api.call_api("GET", f"/secrets/{volume['secret']['secretName']}")["data"]
            for item in volume["secret"].get("items", [{"key": key, "path": key} for key in data]):
                (directory / item["path"]).unlink(missing_ok=True)
                (directory / item["path"]).write_bytes(base64.b64decode(data[item["key"]]))
                (directory / item["path"]).chmod(volume["secret"]["defaultMode"])
        return directory

    def close(self) -> None:
        self.stop_event.set()
        self.thread.join()
        for container in self.containers_by_uid.values():
            container.process.kill()
            container.process.wait()


def is_pod_ready(pod: Any) -> bool:
    return any(item["type"] == "Ready" and item["status"] == "True" for item in pod["status"].get("conditions", []))


def probe_readiness(pod: Any, address: str) -> bool:
    probe = pod["spec"]["containers"][0]["readinessProbe"]
    # The kubelet's probes do not verify certificates either.
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    try:
        url = "{scheme}://{address}:{port}{path}".format(address=address, **probe["httpGet"])
        open_url(url, context, probe["timeoutSeconds"]).close()
        return True
    except OSError:
        return False
