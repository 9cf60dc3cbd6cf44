"""Runs a cluster with the `pulse` command, and injects faults into its processes."""

import concurrent.futures
import contextlib
import http.client
import json
import os
import pathlib
import random
import re
import select
import shutil
import signal
import socket
import subprocess
import time
from urllib.parse import urlsplit

from client import SURGE_FILE, create_tls_context

TOOL_DIRECTORY = pathlib.Path(__file__).resolve().parent
ROOT_DIRECTORY = TOOL_DIRECTORY.parent.parent
CLUSTER_NAME = "promise-check"
LEASE_S = 4  # The longest default of lease.duration, which a cluster has during an upgrade from cluster version 1.
MOVE_PATTERN = re.compile(r"from shard (?P<source>\d+) to shard (?P<destination>\d+)")


def run_command(*arguments, **options):
    return subprocess.run([str(argument) for argument in arguments], check=True, text=True,
                          stdout=subprocess.PIPE, **options).stdout.strip()


def wait_until(get_result, description, timeout_s=60):
    """Returns the first true result of get_result."""
    deadline_s = time.monotonic() + timeout_s
    while time.monotonic() < deadline_s:
        if result := get_result():
            return result
        time.sleep(0.1)
    raise TimeoutError(f"expected within {timeout_s} s: {description}")


def find_free_ports(count):
    """Returns the first of count consecutive free ports, which are below the ephemeral range."""
    while True:
        first_port = random.randrange(10000, 30000)
        with contextlib.suppress(OSError):
            for port in range(first_port, first_port + count):
                socket.create_server(("127.0.0.1", port)).close()
            return first_port


def find_java_program(name):
    return f"{run_command(ROOT_DIRECTORY / 'bin/find-jdk')}/bin/{name}"


def find_library_classpath():
    is_checkout = (ROOT_DIRECTORY / "pom.xml").exists()
    return f"{run_command(ROOT_DIRECTORY / 'bin/build-cli') if is_checkout else ROOT_DIRECTORY / 'lib'}/*"


def compile_sources(directory, classpath, *sources):
    run_command(find_java_program("javac"), "-proc:none", "-parameters", "-cp", classpath,
                "-d", directory / "classes", *sources)


@contextlib.contextmanager
def pause_processes(processes):
    """Skips a process that has exited, such as a backend of PostgreSQL."""
    def send_signals(signal_number):
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process["pid"], signal_number)

    send_signals(signal.SIGSTOP)
    try:
        yield
    finally:
        send_signals(signal.SIGCONT)


def create_certificates(output_directory):
    run_command(ROOT_DIRECTORY / "bin/pulse", "certificates", "--cluster", CLUSTER_NAME, "--output-dir", output_directory)


class Cluster:
    def __init__(self, directory, config, uses_tls=False):
        self.directory = directory
        self.state_directory = directory / "state"
        self.control_directory = directory / "control"
        self.control_directory.mkdir()
        self.tls_directory = directory / "tls" if uses_tls else None
        self.start_arguments = ()
        self.crashes = []  # The id of each killed process, and the times before and after its death.
        self.restored_ids = set()  # The replicas that restart_with_old_disks has given an old disk.
        self.installation_directory = ROOT_DIRECTORY
        config = config | {"name": CLUSTER_NAME}
        if uses_tls:
            create_certificates(self.tls_directory)
            config["security"] = {"tls": {"certificate": "tls/certificate.pem", "private_key": "tls/private-key.pem",
                                          "trusted_certificates": "tls/authority.pem"}}
        (directory / "cluster.yaml").write_text(json.dumps(config))

    def __enter__(self):
        self.run_pulse("up", "--config", self.directory / "cluster.yaml", *self.start_arguments)
        self.processes = self.list_started_processes()
        self.tls_context = self.tls_directory and create_tls_context(self.tls_directory, self.tls_directory)
        return self

    def __exit__(self, *_):
        self.kill_processes(self.list_started_processes())

    def create_command(self, *arguments):
        return [self.installation_directory / "bin/pulse", *arguments, "--state-dir", self.state_directory]

    def run_pulse(self, *arguments):
        return run_command(*self.create_command(*arguments))

    def list_started_processes(self):
        """Unlike list_processes, includes paused processes and those of new shards."""
        return [process for process in json.loads(self.run_pulse("status", "--json"))["instances"] if process.get("pid")]

    def list_processes(self, candidates=None, **fields):
        """Returns the running processes, of candidates or of all, whose status has the given fields."""
        with concurrent.futures.ThreadPoolExecutor(len(self.processes)) as executor:
            return [process for process in executor.map(self.fetch_status, candidates or self.processes)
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

    def find_process(self, candidates=None, **fields):
        return wait_until(lambda: self.list_processes(candidates, ready=True, **fields), f"a ready process has {fields}")[0]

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

    def kill_processes(self, processes, signal_number=signal.SIGKILL):
        descriptors, start_s = [os.pidfd_open(process["pid"]) for process in processes], time.monotonic()
        for descriptor in descriptors:
            signal.pidfd_send_signal(descriptor, signal_number)
        for descriptor in descriptors:
            select.select([descriptor], [], [])
            os.close(descriptor)
        if signal_number == signal.SIGKILL:
            self.crashes += [(process["id"], start_s, time.monotonic()) for process in processes]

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

    def run_surge(self, fault=None):
        """Overloads the cluster for 4 s, during fault, and for another 4 s."""
        (self.control_directory / SURGE_FILE).touch()
        try:
            time.sleep(4)
            if fault:
                fault()
            time.sleep(4)
        finally:
            (self.control_directory / SURGE_FILE).unlink()

    def add_replicas_with_old_disks(self):
        """Grows the shards to five replicas, then returns two of shard 0 to their disks from before that."""
        originals = self.list_processes(shard=0)[:2]
        copies = [self.copy_disk(replica) for replica in originals]
        self.run_pulse("store", "add-replicas")
        self.processes = self.list_started_processes()
        self.restart_with_old_disks(copies)

    def replace_replica_with_old_disk(self):
        """Replaces shard 0's leader, and then gives the replacement the earlier disk of that replica."""
        leader = self.find_process(shard=0, leader=True)
        copy = self.copy_disk(leader)
        self.run_pulse("store", "replace-replica", leader["id"])
        self.processes = self.list_started_processes()
        self.restart_with_old_disks([copy])

    def find_sync_records(self, replica):
        return list((self.state_directory / "cluster.yaml.replicas").rglob(replica["id"] + ".synced*"))

    def copy_disk(self, replica):
        """Returns the replica's id, a copy of its data directory, and its sync records by path."""
        copy_directory = self.directory / f"{replica['id']}-copy"
        with pause_processes([replica]):
            shutil.copytree(replica["data_directory"], copy_directory)
            return replica["id"], copy_directory, {path: path.read_bytes() for path in self.find_sync_records(replica)}

    def restart_with_old_disks(self, copies):
        """Lets the old disks form a majority with replicas that missed the last writes, while the others pause."""
        restored = [self.find_process(id=replica_id) for replica_id, _, _ in copies]
        restored_ids = {replica["id"] for replica in restored}
        self.restored_ids |= restored_ids
        others = [replica for replica in self.list_processes(shard=0) if replica["id"] not in restored_ids]
        lagging_count = (len(restored) + len(others)) // 2
        self.kill_processes(others[:lagging_count])
        time.sleep(4)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            with pause_processes(others[lagging_count:]):
                self.kill_processes(restored)
                for replica, (_, copy_directory, sync_records) in zip(restored, copies):
                    shutil.rmtree(replica["data_directory"])
                    copy_directory.rename(replica["data_directory"])
                    for path, content in sync_records.items():
                        path.write_bytes(content)
                start = executor.submit(self.run_pulse, "up")
                time.sleep(25)  # A start waits up to 10 s for all peers.
            start.result()

    def crash_store(self):
        self.kill_processes(self.list_processes(kind="store"))
        self.run_pulse("up")

    def start_without_disks(self):
        """Hides the data directories of shard 1, which must then refuse to start empty."""
        replicas = self.list_processes(shard=1)
        self.kill_processes(replicas)
        for replica in replicas:
            os.rename(replica["data_directory"], self.directory / replica["id"])
        if subprocess.run(self.create_command("up"), capture_output=True).returncode == 0:
            raise AssertionError("pulse up started shard 1 without its data directories")
        for replica in replicas:
            os.rename(self.directory / replica["id"], replica["data_directory"])
        self.run_pulse("up")

    def pause_process(self, duration_s=3.5, **fields):
        with pause_processes([self.find_process(**fields)]):
            time.sleep(duration_s)

    def pause_matching_processes(self, duration_s, **fields):
        with pause_processes(self.list_processes(**fields)):
            time.sleep(duration_s)

    def pause_repeatedly(self, duration_s, **fields):
        """Lets a process run for 10 ms in every 200 ms."""
        process = self.find_process(**fields)
        end_s = time.monotonic() + duration_s
        while time.monotonic() < end_s:
            with pause_processes([process]):
                time.sleep(0.19)
            time.sleep(0.01)

    def crash_during_drain(self, draining_id, crashing_id):
        """Kills the source or the destination of a migration, which a paused destination keeps incomplete."""
        source = self.find_process(id=draining_id)
        instances = {instance["id"]: instance for instance in self.list_processes(service=source["service"])}
        with concurrent.futures.ThreadPoolExecutor() as executor:
            with pause_processes([instance for name, instance in instances.items() if name != draining_id]):
                drain = executor.submit(self.kill_processes, [source], signal.SIGTERM)
                time.sleep(0.3)
            time.sleep(random.uniform(0, 0.02))
            self.kill_processes([instances[crashing_id]])
            drain.result()
        self.run_pulse("up")

    def fail_over_twice(self):
        """Pauses shard 0's leader until it has a successor, then resumes it and kills the successor."""
        leader = self.find_process(shard=0, leader=True)
        followers = self.list_processes(shard=0, leader=False)
        with pause_processes([leader]):
            successor = self.find_process(followers, leader=True)
            time.sleep(random.uniform(0, 1))  # Before, during or after the holders reclaim their grants.
        self.kill_processes([successor])
        self.run_pulse("up")

    def fail_over_during_pause(self, holders):
        """Kills shard 0's leader while holders are paused, so they reclaim keys that changed meanwhile."""
        leader = self.find_process(shard=0, leader=True)
        with pause_processes(holders):
            self.kill_processes([leader])
            time.sleep(LEASE_S + 2.5)
        self.run_pulse("up")

    def lose_quorum(self):
        """Leaves shard 0's leader without followers for 8 s, plus the time that they need to start."""
        self.find_process(shard=0, leader=True)
        self.kill_processes(self.list_processes(shard=0, leader=False))
        time.sleep(8)
        self.run_pulse("up")

    def drain_process(self, **fields):
        process_id = self.find_process(**fields)["id"]
        self.run_pulse("stop", process_id)
        self.run_pulse("start", process_id)

    def reshard_with_crashes(self, shard_count):
        """Kills the source shard's leader during the second move, and the destination's during the fourth."""
        command = self.create_command("store", "reshard", "--shards", str(shard_count))
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as reshard:
            moves = filter(None, map(MOVE_PATTERN.search, reshard.stdout))
            for role in ("source", "destination"):
                next(moves)
                with pause_processes([{"pid": reshard.pid}]):  # A move is faster than the search for the leaders.
                    self.processes = self.list_started_processes()
                    leader_by_shard = {leader["shard"]: leader for leader in self.list_processes(leader=True)}
                shard = int(next(moves)[role])
                time.sleep(random.uniform(0, 0.05))
                self.kill_processes([leader_by_shard[shard]])
            reshard.communicate()
        self.run_pulse("up")
        if reshard.returncode != 0:
            run_command(*command)
        self.processes = self.list_started_processes()

    def restart_together(self, **fields):
        """Drains the matching processes, and starts them from the current installation."""
        self.installation_directory = ROOT_DIRECTORY
        self.kill_processes(self.list_processes(**fields), signal.SIGTERM)
        self.run_pulse("up")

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
