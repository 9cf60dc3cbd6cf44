"""A private Kubernetes control plane, with nodes that exist only as objects."""

import contextlib
import itertools
import json
import os
import random
import socket
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

DEPLOY_DIRECTORY = Path(__file__).resolve().parent
Resource = dict[str, Any]


def run_command(*arguments: object, **options: Any) -> str:
    result = subprocess.run([str(argument) for argument in arguments], text=True, capture_output=True, timeout=180, **options)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result.stdout


def wait_until(condition: Callable[[], object], description: str, timeout_s: float = 180) -> None:
    deadline_s = time.monotonic() + timeout_s
    last_error = None
    while time.monotonic() < deadline_s:
        try:
            if condition():
                return
        except (RuntimeError, OSError) as error:
            last_error = error
        time.sleep(0.2)
    raise TimeoutError(f"The timeout of {timeout_s} s expired before {description}; last error: {last_error}")


def is_port_free(port: int) -> bool:
    try:
        socket.create_server(("127.0.0.1", port)).close()
        return True
    except OSError:
        return False


def allocate_ports(count: int) -> list[int]:
    """Neither the kernel nor `pulse up` assigns these ports, so they stay free until their servers listen."""
    return list(itertools.islice(filter(is_port_free, random.sample(range(5500, 7000), 1500)), count))


class ControlPlane:
    """Every client gets this server's kubeconfig explicitly. `stack` ends the processes."""

    def __init__(self, directory: Path, stack: contextlib.ExitStack, host: str = "127.0.0.1") -> None:
        self.directory, self.stack, self.host = directory, stack, host
        self.kubeconfig = directory / "kubeconfig"
        self.environment = {"PATH": os.environ["PATH"], "HOME": str(directory)}
        self.certificate_file = directory / "apiserver.crt"
        etcd_port, peer_port, self.port = allocate_ports(3)
        etcd_url, self.token = f"http://127.0.0.1:{etcd_port}", os.urandom(16).hex()
        key_file, token_file = directory / "service-account.key", directory / "tokens.csv"
        run_command("openssl", "genrsa", "-out", key_file, 2048)
        token_file.write_text(f"{self.token},admin,admin,system:masters\n")
        self.kubeconfig.touch(0o600)
        self.kubeconfig.write_text(json.dumps({
            "apiVersion": "v1", "kind": "Config", "current-context": "test",
            "clusters": [{"name": "test", "cluster": {
                "server": f"https://{host}:{self.port}", "certificate-authority": str(self.certificate_file)}}],
            "users": [{"name": "test", "user": {"token": self.token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test", "namespace": "default"}}]}))
        self.start_process("etcd", "etcd", f"--data-dir={directory}/etcd", "--unsafe-no-fsync", f"--listen-client-urls={etcd_url}",
                           f"--advertise-client-urls={etcd_url}", f"--listen-peer-urls=http://127.0.0.1:{peer_port}")
        self.api_server_command = [
            "kube-apiserver", f"--etcd-servers={etcd_url}", f"--cert-dir={directory}", f"--bind-address={host}", f"--advertise-address={host}",
            f"--secure-port={self.port}", "--endpoint-reconciler-type=none", f"--token-auth-file={token_file}", "--authorization-mode=RBAC",
            "--service-cluster-ip-range=198.51.100.0/24", "--service-account-issuer=test",
            f"--service-account-key-file={key_file}", f"--service-account-signing-key-file={key_file}"]
        self.start_api_server()
        self.tls_context = ssl.create_default_context(cafile=self.certificate_file)
        options = [f"--kubeconfig={self.kubeconfig}", "--leader-elect=false", "--secure-port=0"]
        self.start_process("controllers", "kube-controller-manager", *options, "--kube-api-qps=500",
                           "--controllers=statefulset,deployment,replicaset,serviceaccount,persistentvolume-binder,"
                           "endpointslice,disruption,horizontalpodautoscaling,root-ca-cert-publisher", f"--root-ca-file={self.certificate_file}",
                           "--pvclaimbinder-sync-period=1s", f"--flex-volume-plugin-dir={directory}/plugins")
        self.start_process("scheduler", "kube-scheduler", *options)

    def start_api_server(self) -> None:
        self.api_server = self.start_process("apiserver", *self.api_server_command)
        wait_until(lambda: self.run_kubectl("get", "--raw", "/readyz"), "the API server is ready")

    def send_request(self, method: str, path: str, body: Resource | None = None) -> Resource:
        """Costs far less than kubectl. Raises OSError for an error status."""
        content_type = "application/strategic-merge-patch+json" if method == "PATCH" else "application/json"
        request = urllib.request.Request(f"https://{self.host}:{self.port}{path}", None if body is None else json.dumps(body).encode(),
                                         {"Authorization": f"Bearer {self.token}", "Content-Type": content_type}, method=method)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls_context))
        with opener.open(request, timeout=30) as response:
            return json.load(response)

    def start_process(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        with open(self.directory / f"{name}.log", "a") as log:
            process = subprocess.Popen([str(argument) for argument in arguments], stdout=log, stderr=log, env=self.environment)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def run_kubectl(self, *arguments: object, **options: Any) -> str:
        return run_command("kubectl", "--kubeconfig", self.kubeconfig, *arguments, env=self.environment, **options)

    def list_resources(self, kind: str) -> list[Resource]:
        return json.loads(self.run_kubectl("get", kind, "--output=json"))["items"]

    def install_chart(self, *options: str) -> str:
        return run_command("helm", "--kubeconfig", self.kubeconfig, "upgrade", "--install", "shop", DEPLOY_DIRECTORY / "helm/pulse-cache",
                           "--values", DEPLOY_DIRECTORY / "example-values.yaml", "--values", DEPLOY_DIRECTORY / "example-sidecar-values.yaml",
                           "--set", "image=shop", *options, env=self.environment)

    def create_nodes_and_volumes(self, zones: list[str], volume_count: int) -> None:
        resources: list[Resource] = [
            {"apiVersion": "v1", "kind": "Node", "status": {"capacity": {"cpu": "64", "memory": "256Gi", "pods": "110"}},
             "metadata": {"name": f"node-{index}", "labels": {"kubernetes.io/hostname": f"node-{index}", "topology.kubernetes.io/zone": zone}}}
            for index, zone in enumerate(zones)]
        resources += [
            {"apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": f"volume-{index}"},
             "spec": {"capacity": {"storage": "10Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": f"/unused/{index}"}}}
            for index in range(volume_count)]
        self.run_kubectl("create", "--filename=-", input=json.dumps({"apiVersion": "v1", "kind": "List", "items": resources}))
        self.run_kubectl("taint", "nodes", "--all", "node.kubernetes.io/not-ready-")
