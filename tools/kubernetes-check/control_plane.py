"""A real etcd, kube-apiserver and kube-controller-manager on loopback."""

import json
import secrets
import socket
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

NAMESPACE_PATH = "/api/v1/namespaces/default"


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def wait_until(description: str, condition: Callable[[], Any], timeout_seconds: float = 180) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"Timed out after {timeout_seconds} s waiting until {description}")
        time.sleep(0.3)


class ControlPlane:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.port = find_free_port()
        self.admin_token = secrets.token_hex(16)
        self.certificate_file = directory / "api.crt"
        self.processes: list[subprocess.Popen[bytes]] = []
        self.kubeconfig_file = self.write_kubeconfig(directory / "kubeconfig", self.admin_token)

    def start_processes(self) -> None:
        key_file = self.directory / "api.key"
        create_certificate(self.certificate_file, key_file, "IP:127.0.0.1")
        token_file = self.directory / "tokens.csv"
        token_file.write_text(f"{self.admin_token},admin,admin,system:masters\n")
        etcd_url, peer_url = (f"http://127.0.0.1:{find_free_port()}" for _ in range(2))
        self.start_program(
            "etcd",
            f"--data-dir={self.directory / 'etcd'}",
            f"--listen-client-urls={etcd_url}",
            f"--advertise-client-urls={etcd_url}",
            f"--listen-peer-urls={peer_url}",
            f"--initial-advertise-peer-urls={peer_url}",
            f"--initial-cluster=default={peer_url}",
        )
        self.start_program(
            "kube-apiserver",
            f"--etcd-servers={etcd_url}",
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            f"--secure-port={self.port}",
            f"--tls-cert-file={self.certificate_file}",
            f"--tls-private-key-file={key_file}",
            f"--token-auth-file={token_file}",
            "--authorization-mode=RBAC",
            f"--service-account-issuer=https://127.0.0.1:{self.port}",
            f"--service-account-key-file={key_file}",
            f"--service-account-signing-key-file={key_file}",
        )
        wait_until("the API server is ready", self.is_ready)
        self.start_program(
            "kube-controller-manager",
            f"--kubeconfig={self.kubeconfig_file}",
            "--controllers=statefulset,garbagecollector,disruption",
            "--leader-elect=false",
            "--secure-port=0",
        )

    def start_program(self, *command: str) -> None:
        with open(self.directory / f"{command[0]}.log", "ab") as log:
            self.processes.append(subprocess.Popen(command, stdout=log, stderr=log))

    def is_ready(self) -> bool:
        try:
            return bool(self.call_api("GET", ""))
        except OSError:
            return False

    def call_api(self, method: str, path: str, body: Any = None) -> Any:
        """Calls `path`, which is relative to the default namespace."""
        request = urllib.request.Request(
            f"https://127.0.0.1:{self.port}{NAMESPACE_PATH}{path}",
            data=None if body is None else json.dumps(body).encode(),
            method=method,
            headers={
                "Authorization": f"Bearer {self.admin_token}",
                "Content-Type": "application/merge-patch+json" if method == "PATCH" else "application/json",
            },
        )
        with open_url(request, ssl.create_default_context(cafile=self.certificate_file), 30) as response:
            return json.load(response)

    def write_kubeconfig(self, file: Path, token: str) -> Path:
        cluster = {"server": f"https://127.0.0.1:{self.port}", "certificate-authority": str(self.certificate_file)}
        configuration = {
            "apiVersion": "v1",
            "kind": "Config",
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "test", "user": {"token": token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test", "namespace": "default"}}],
            "current-context": "test",
        }
        file.write_text(json.dumps(configuration))
        return file

    def close(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()


def open_url(request: urllib.request.Request | str, context: ssl.SSLContext, timeout_seconds: float) -> Any:
    """Opens a loopback URL, which must not go through the environment's proxy."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    return opener.open(request, timeout=timeout_seconds)


def create_certificate(certificate_file: Path, key_file: Path, subject_names: str) -> None:
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=test"]
    command += ["-addext", f"subjectAltName={subject_names}", "-keyout", str(key_file), "-out", str(certificate_file)]
    subprocess.run(command, check=True, capture_output=True)
