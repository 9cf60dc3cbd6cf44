"""Replaces the kubelets of a private control plane. It must run as process 1 of private network, mount and process namespaces.

Each pod gets a network namespace, and each container a mount namespace. The runner follows the API server: it starts scheduled pods,
reports their addresses and probes, and stops them in the kubelet's order. It sets no resource limit and restarts no container."""

import base64
import contextlib
import http.client
import itertools
import json
import shlex
import ssl
import subprocess
import time
import traceback
from pathlib import Path
from threading import Event, Thread

from control_plane import DEPLOY_DIRECTORY, ControlPlane, Resource, run_command, wait_until

BRIDGE_ADDRESS = "192.0.2.1"
DOMAIN = "default.svc.cluster.local"
NAMESPACE_PATH = "/api/v1/namespaces/default"


def create_bridge() -> None:
    run_command("ip", "-batch", "-", input="link set lo up\nlink add pods address 02:00:00:00:00:01 type bridge\n"
                                           f"link set pods up\naddr add {BRIDGE_ADDRESS}/24 dev pods\n")


class Image:
    def __init__(self, layout_directory: str, bundle_directory: Path) -> None:
        run_command("umoci", "unpack", "--image", f"{layout_directory}:latest", bundle_directory)
        self.rootfs = bundle_directory / "rootfs"
        self.process = json.loads((bundle_directory / "config.json").read_text())["process"]
        for name in ("hosts", "resolv.conf"):
            (self.rootfs / "etc" / name).touch()

    def create_command(self, environment: list[str], arguments: list[str]) -> list[object]:
        user = self.process["user"]
        return ["chroot", f"--userspec={user['uid']}:{user['gid']}", self.rootfs, "/usr/bin/env", "-i",
                *self.process["env"], *environment, *self.process["args"], *arguments]


class PodRunner:
    """A container whose image is not in `images` runs this machine's programs in examples/sidecar."""

    def __init__(self, control_plane: ControlPlane, images: dict[str, Image], tls_context: ssl.SSLContext) -> None:
        self.control_plane, self.images, self.tls_context = control_plane, images, tls_context
        self.pods: dict[str, Pod] = {}
        self.errors: list[str] = []
        self.host_numbers = itertools.count(2)
        self.stop_event = Event()
        corefile = control_plane.directory / "Corefile"
        corefile.write_text(f".:53 {{\n bind {BRIDGE_ADDRESS}\n errors\n kubernetes cluster.local {{\n kubeconfig {control_plane.kubeconfig} test\n }}\n}}\n")
        control_plane.start_process("coredns", "coredns", "-conf", corefile)
        Thread(target=self.follow_api_server, daemon=True).start()

    def follow_api_server(self) -> None:
        while not self.stop_event.wait(0.5):
            with contextlib.suppress(OSError, http.client.HTTPException):
                for resource in self.control_plane.send_request("GET", f"{NAMESPACE_PATH}/pods")["items"]:
                    uid = resource["metadata"]["uid"]
                    if uid not in self.pods and "nodeName" in resource["spec"]:
                        self.pods = self.pods | {uid: Pod(self, resource, next(self.host_numbers))}
                    if uid in self.pods and "deletionTimestamp" in resource["metadata"]:
                        self.pods[uid].deletion_event.set()

    def list_pods(self, name_prefix: str = "") -> list["Pod"]:
        return [pod for pod in self.pods.values() if pod.name.startswith(name_prefix) and not pod.deletion_event.is_set()]

    def send_request(self, address: str, port: int, method: str, path: str, body: str | None = None) -> tuple[int, str, str]:
        with contextlib.closing(http.client.HTTPSConnection(address, port, timeout=10, context=self.tls_context)) as connection:
            connection.request(method, path, body, {"Host": "shop.example"})
            response = connection.getresponse()
            return response.status, response.read().decode(), response.getheader("Cache-Status", "")


class Pod:
    """Each pod has a new address and an empty /dev/shm, and its containers start before its address is published."""

    def __init__(self, runner: PodRunner, resource: Resource, host_number: int) -> None:
        self.runner, self.control_plane = runner, runner.control_plane
        self.metadata, self.spec, self.name = resource["metadata"], resource["spec"], resource["metadata"]["name"]
        self.address, self.interface = f"192.0.2.{host_number}", f"pod{host_number}"
        self.directory = self.control_plane.directory / self.interface
        self.containers = [*self.spec.get("initContainers", []), *self.spec["containers"]]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.deletion_event = Event()
        self.is_ready = self.is_killed = False
        Thread(target=self.run_lifecycle, daemon=True).start()

    def run_lifecycle(self) -> None:
        try:
            self.create_sandbox()
            for container in self.containers:
                self.start_container(container)
                if container.get("restartPolicy") == "Always":
                    wait_until(lambda: self.run_probe(container["startupProbe"]), f"the sidecar of {self.name} has started")
            self.report_status(is_ready=False)
            self.probe_readiness()
            if not self.is_killed:
                self.stop_containers()
            self.sandbox.kill()
            self.control_plane.send_request("DELETE", f"{NAMESPACE_PATH}/pods/{self.name}",
                                            {"gracePeriodSeconds": 0, "preconditions": {"uid": self.metadata["uid"]}})
        except Exception:
            self.runner.errors.append(f"{self.name}: {traceback.format_exc()}")

    def kill(self) -> None:
        self.is_killed = True
        for process in self.processes.values():
            process.kill()
            process.wait()
        self.deletion_event.set()

    def run_pulse(self, *arguments: str) -> str:
        """As `kubectl exec POD -- pulse ARGUMENTS` does."""
        return run_command("nsenter", f"--target={self.processes['pulse'].pid}", "--net", "--mount",
                           *self.runner.images[self.containers[0]["image"]].create_command(self.list_api_variables(), list(arguments)))

    def list_api_variables(self) -> list[str]:
        return [f"KUBERNETES_SERVICE_HOST={self.control_plane.host}", f"KUBERNETES_SERVICE_PORT={self.control_plane.port}"]

    def create_sandbox(self) -> None:
        self.directory.mkdir()
        own_name = f"{self.name}.{self.spec['subdomain']}.{DOMAIN}" if "subdomain" in self.spec else self.name
        (self.directory / "hosts").write_text(f"127.0.0.1 localhost\n{self.address} {own_name}\n")
        (self.directory / "resolv.conf").write_text(f"nameserver {BRIDGE_ADDRESS}\nsearch {DOMAIN} svc.cluster.local cluster.local\noptions ndots:5\n")
        self.sandbox = self.control_plane.start_process("sandboxes", "unshare", "--net", "sleep", "infinity")
        wait_until(lambda: Path(f"/proc/{self.sandbox.pid}/comm").read_text() == "sleep\n", f"{self.name} has a network namespace")
        run_command("ip", "link", "add", self.interface, "up", "master", "pods", "type", "veth", "peer", "name", "eth0", "netns", self.sandbox.pid)
        run_command("nsenter", f"--target={self.sandbox.pid}", "--net", "ip", "-batch", "-",
                    input=f"link set lo up\nlink set eth0 up\naddr add {self.address}/24 dev eth0\n")

    def create_volume(self, name: str) -> Path:
        volume = next(volume for volume in self.spec["volumes"] if volume["name"] == name)
        claim = volume.get("persistentVolumeClaim")
        directory = self.control_plane.directory / claim["claimName"] if claim else self.directory / name
        directory.mkdir(exist_ok=True)
        for source in volume.get("projected", {}).get("sources", [volume]):
            for file_name, content in self.fetch_files(source).items():
                (directory / file_name).write_text(content)
        # As fsGroup does, this leaves the volume to root and opens it to the pod's group.
        run_command("chgrp", "-R", self.spec["securityContext"]["fsGroup"], directory)
        run_command("chmod", "-R", "g+rwX", directory)
        return directory

    def fetch_files(self, source: Resource) -> dict[str, str]:
        match source:
            case {"configMap": {"name": name}}:
                return self.control_plane.send_request("GET", f"{NAMESPACE_PATH}/configmaps/{name}")["data"]
            case {"secret": {"secretName": name}}:
                data = self.control_plane.send_request("GET", f"{NAMESPACE_PATH}/secrets/{name}")["data"]
                return {key: base64.b64decode(value).decode() for key, value in data.items()}
            case {"serviceAccountToken": {"path": path}}:
                token_path = f"{NAMESPACE_PATH}/serviceaccounts/{self.spec['serviceAccountName']}/token"
                return {path: self.control_plane.send_request("POST", token_path, {"spec": {}})["status"]["token"]}
        return {}

    def start_container(self, container: Resource) -> None:
        fields = {"metadata.name": self.name} | {f"metadata.labels['{key}']": value for key, value in self.metadata["labels"].items()}
        variables = {variable["name"]: variable["value"] if "value" in variable else fields[variable["valueFrom"]["fieldRef"]["fieldPath"]]
                     for variable in container["env"]}
        environment = [*self.list_api_variables(), *(f"{key}={value}" for key, value in variables.items())]
        arguments = [*container.get("command", []), *container.get("args", [])]
        for key, value in variables.items():
            arguments = [argument.replace(f"$({key})", value) for argument in arguments]
        image = self.runner.images.get(container["image"])
        if image is None:
            commands = [["cd", DEPLOY_DIRECTORY.parent / "examples/sidecar"], ["exec", "env", *environment, *arguments]]
        else:
            commands = [*(["mount", *mount] for mount in self.list_mounts(container, image.rootfs)), ["exec", *image.create_command(environment, arguments)]]
        script = "\n".join(shlex.join(map(str, command)) for command in commands)
        self.processes[container["name"]] = self.control_plane.start_process(
            f"{self.name}-{self.interface}", "nsenter", f"--target={self.sandbox.pid}", "--net", "unshare", "--mount", "sh", "-ec", script)

    def list_mounts(self, container: Resource, rootfs: Path) -> list[list[object]]:
        for path in ("proc", "dev"):
            (rootfs / path).mkdir(exist_ok=True)
        mounts = [["--bind", "-o", "ro", rootfs, rootfs], ["-t", "proc", "proc", rootfs / "proc"], ["--rbind", "/dev", rootfs / "dev"],
                  ["-t", "tmpfs", "tmpfs", rootfs / "dev/shm"], *(["--bind", self.directory / name, rootfs / "etc" / name] for name in ("hosts", "resolv.conf"))]
        for mount in container["volumeMounts"]:
            target = rootfs / mount["mountPath"].lstrip("/")
            target.mkdir(parents=True, exist_ok=True)
            mounts.append(["--bind", "-o", "ro" if mount.get("readOnly") else "rw", self.create_volume(mount["name"]), target])
        return mounts

    def run_probe(self, probe: Resource) -> bool:
        try:
            port = next(port["containerPort"] for port in self.containers[0]["ports"] if port["name"] == probe["httpGet"]["port"])
            return self.runner.send_request(self.address, port, "GET", probe["httpGet"]["path"])[0] == 200
        except (OSError, http.client.HTTPException):
            return False

    def probe_readiness(self) -> None:
        probe, failure_count = self.containers[0]["readinessProbe"], 0
        while not self.deletion_event.wait(probe["periodSeconds"]):
            for name, process in self.processes.items():
                assert process.poll() is None or self.is_killed, f"The container {name} exited with {process.returncode}"
            failure_count = 0 if self.run_probe(probe) else failure_count + 1
            if failure_count >= probe["failureThreshold"] if self.is_ready else failure_count == 0:
                with contextlib.suppress(OSError, http.client.HTTPException):
                    self.report_status(not self.is_ready)

    def report_status(self, is_ready: bool) -> None:
        condition = {"type": "Ready", "status": str(is_ready), "lastTransitionTime": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())}
        self.control_plane.send_request("PATCH", f"{NAMESPACE_PATH}/pods/{self.name}/status", {
            "status": {"phase": "Running", "podIP": self.address, "podIPs": [{"ip": self.address}], "conditions": [condition]}})
        self.is_ready = is_ready

    def stop_containers(self) -> None:
        deadline_s = time.monotonic() + self.spec["terminationGracePeriodSeconds"]
        for container in reversed(self.containers):
            time.sleep(container.get("lifecycle", {}).get("preStop", {}).get("sleep", {}).get("seconds", 0))
            process = self.processes[container["name"]]
            process.terminate()
            exit_status = process.wait(deadline_s - time.monotonic())
            assert exit_status == 0, f"The container {container['name']} exited with {exit_status} after SIGTERM"
