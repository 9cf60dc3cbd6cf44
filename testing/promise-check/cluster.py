"""Runs CounterApplication with the `pulse` command, and injects faults into its processes."""

import concurrent.futures
import http.client
import json
import os
import pathlib
import re
import select
import shutil
import signal
import subprocess
import time
from urllib.parse import urlsplit

from client import create_tls_context

TOOL_DIRECTORY = pathlib.Path(__file__).resolve().parent
ROOT_DIRECTORY = TOOL_DIRECTORY.parent.parent
CLUSTER_NAME = "promise-check"


def run_command(*arguments):
    return subprocess.run([str(argument) for argument in arguments], check=True, text=True,
                          stdout=subprocess.PIPE).stdout.strip()


def create_certificates(output_directory):
    run_command(ROOT_DIRECTORY / "bin/pulse", "certificates", "--cluster", CLUSTER_NAME, "--output-dir", output_directory)


class Cluster:
    def __init__(self, directory, uses_tls, audit_sample_rate, dependency_budget):
        self.directory = directory
        self.state_directory = directory / "state"
        self.tls_directory = directory / "tls" if uses_tls else None
        is_checkout = (ROOT_DIRECTORY / "pom.xml").exists()
        library_directory = run_command(ROOT_DIRECTORY / "bin/build-cli") if is_checkout else ROOT_DIRECTORY / "lib"
        run_command(run_command(ROOT_DIRECTORY / "bin/find-jdk") + "/bin/javac", "-proc:none", "-cp",
                    f"{library_directory}/*", "-d", directory / "classes", TOOL_DIRECTORY / "CounterApplication.java")
        config = {
            "name": CLUSTER_NAME,
            "application": {"class": "CounterApplication", "classpath": ["classes"]},
            "services": {name: {"instances": 2, "entry": name == "gateway"}
                         for name in ("gateway", "left", "right", "counters")},
            "store": {"shards": 2},
            "audit_sample_rate": audit_sample_rate,
            "memory": {"dependencies": dependency_budget},
        }
        if uses_tls:
            create_certificates(self.tls_directory)
            config["security"] = {"tls": {"certificate": "tls/certificate.pem", "private_key": "tls/private-key.pem",
                                          "trusted_certificates": "tls/authority.pem"}}
        (directory / "cluster.yaml").write_text(json.dumps(config))

    def __enter__(self):
        self.run_pulse("up", "--config", self.directory / "cluster.yaml")
        self.processes = json.loads(self.run_pulse("status", "--json"))["instances"]
        self.tls_context = self.tls_directory and create_tls_context(self.tls_directory, self.tls_directory)
        return self

    def __exit__(self, *_):
        # Unlike list_processes, `pulse status` includes paused processes.
        processes = json.loads(self.run_pulse("status", "--json"))["instances"]
        self.kill_processes([process for process in processes if process.get("pid")])

    def run_pulse(self, *arguments):
        return run_command(ROOT_DIRECTORY / "bin/pulse", *arguments, "--state-dir", self.state_directory)

    def list_processes(self, **fields):
        """Returns the running processes whose status has the given fields."""
        with concurrent.futures.ThreadPoolExecutor(len(self.processes)) as executor:
            return [process for process in executor.map(self.fetch_status, self.processes)
                    if process and fields.items() <= process.items()]

    def fetch_status(self, process):
        """Queries the admin server, which is seconds faster than `pulse status`. Returns None on failure."""
        url = urlsplit(process["admin_url"])
        connection = (http.client.HTTPSConnection(url.netloc, timeout=10, context=self.tls_context)
                      if self.tls_context else http.client.HTTPConnection(url.netloc, timeout=10))
        try:
            connection.request("GET", "/status")
            return process | json.load(connection.getresponse())
        except OSError:
            return None
        finally:
            connection.close()

    def find_process(self, **fields):
        deadline_s = time.monotonic() + 60
        while time.monotonic() < deadline_s:
            if processes := self.list_processes(ready=True, **fields):
                return processes[0]
            time.sleep(0.1)
        raise TimeoutError(f"no ready process has {fields} after 60 s")

    def enable_unsafe_mode(self, mode):
        """Restarts the cluster with the benchmark's main class, which alone has the unsafe modes."""
        self.kill_processes(self.list_processes())
        (self.state_directory / "launch.yaml").write_text(json.dumps({
            "main_class": "dev.pulsecache.bench.process.BenchProcessMain", "cpu_list": "", "hosts": [],
            "jvm_options": ["-Dpulse.bench.mode=" + mode.upper()]}))
        self.run_pulse("up")

    def search_logs(self, pattern):
        return [f"{path.name}: {line}" for path in sorted((self.state_directory / "logs").iterdir())
                for line in path.read_text().splitlines() if re.search(pattern, line)]

    def kill_processes(self, processes):
        descriptors = [os.pidfd_open(process["pid"]) for process in processes]
        for descriptor in descriptors:
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        for descriptor in descriptors:
            select.select([descriptor], [], [])
            os.close(descriptor)

    def crash_process(self, **fields):
        """Kills a process while paused followers keep many writes in flight, then restarts it."""
        process = self.find_process(**fields)
        follower_pids = {replica["pid"] for replica in self.list_processes(leader=False, kind="store")}
        for pid in follower_pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(0.2)
        self.kill_processes([process])
        for pid in follower_pids - {process["pid"]}:
            os.kill(pid, signal.SIGCONT)
        self.run_pulse("up")

    def crash_store(self):
        self.kill_processes(self.list_processes(kind="store"))
        self.run_pulse("up")

    def pause_process(self, duration_s=3.5, **fields):
        pid = self.find_process(**fields)["pid"]
        os.kill(pid, signal.SIGSTOP)
        time.sleep(duration_s)
        os.kill(pid, signal.SIGCONT)

    def drain_process(self, **fields):
        process_id = self.find_process(**fields)["id"]
        self.run_pulse("stop", process_id)
        self.run_pulse("start", process_id)

    def switch_cache_modes(self):
        for arguments in ("off counters", "shadow", "on gateway", "reset"):
            self.run_pulse("cache", *arguments.split())

    def replace_leader_disk(self, restores_copy):
        """Leaves one replica with the latest writes, and lets the other two run without it first."""
        leader = self.find_process(shard=0, leader=True)
        lagging, current = (replica for replica in self.list_processes(shard=0) if replica["id"] != leader["id"])
        copy_directory = self.directory / "disk-copy"
        if restores_copy:
            os.kill(leader["pid"], signal.SIGSTOP)
            shutil.copytree(leader["data_directory"], copy_directory)
            os.kill(leader["pid"], signal.SIGCONT)
        self.kill_processes([lagging])
        time.sleep(1)
        os.kill(current["pid"], signal.SIGSTOP)
        self.kill_processes([leader])
        shutil.rmtree(leader["data_directory"])
        if restores_copy:
            copy_directory.rename(leader["data_directory"])
        with concurrent.futures.ThreadPoolExecutor() as executor:
            start = executor.submit(self.run_pulse, "up")
            time.sleep(6)
            os.kill(current["pid"], signal.SIGCONT)
            start.result()
