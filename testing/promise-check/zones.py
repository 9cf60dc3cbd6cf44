"""A cluster in three zones, each a network namespace behind a router, and the faults of a zone."""

import concurrent.futures
import contextlib
import itertools
import subprocess
import time
from functools import partial

from cluster import Cluster, pause_processes, run_command, wait_until

ZONE_COUNT, REPLICA_COUNT = 3, 5
FAULT_S = 8


def get_host(zone_index):
    return f"10.42.{zone_index}.2"


def get_zone(zone_index):
    return f"zone-{zone_index}"


class ZoneCluster(Cluster):
    """The check's own namespace is the router, so its clients still reach a zone that is cut off.

    It must be a new namespace without other interfaces, as `unshare --net` creates one.
    """

    def __init__(self, directory, config, uses_tls):
        if run_command("ip", "-brief", "address", "show", "up", "scope", "global"):
            raise SystemExit("--zones needs a network namespace of its own; start it with `unshare --net`")
        ports, self.members, self.children, self.commands = itertools.count(25000), [], {}, {}

        def add_member(role, member_id, zone_index, *address_names, **fields):
            member = {"id": member_id, "zone": get_zone(zone_index), **fields}
            member |= {name: f"{get_host(zone_index)}:{next(ports)}" for name in address_names}
            self.members.append(member | role)
            return member

        services = {name: {"entry": service["entry"], "instances": [
            add_member({"service": name}, f"{name}-{index}", index, "link", "admin", *["http"] * service["entry"])
            for index in range(ZONE_COUNT)]} for name, service in config["services"].items()}
        shards = [{"replicas": [
            add_member({"kind": "store", "shard": shard}, f"store-{shard}-{index}", (shard + index) % ZONE_COUNT,
                       "link", "raft", "admin", data_directory=str(directory / "data" / f"store-{shard}-{index}"))
            for index in range(REPLICA_COUNT)]} for shard in range(config["store"]["shards"])]
        super().__init__(directory, config | {
            "services": services, "security": {"allow_plaintext": True},
            "store": {"shards": shards, "sync_record_directory": str(directory / "records")}}, uses_tls)
        self.tls_context, self.cleanups = None, contextlib.ExitStack()

    def __enter__(self):
        with self.cleanups:
            self.create_network()
            self.cleanups.callback(self.kill_children)
            (self.state_directory / "logs").mkdir(parents=True)
            with concurrent.futures.ThreadPoolExecutor(8) as executor:
                self.commands = dict(executor.map(self.fetch_command, self.members))
            self.start_stopped_processes()
            wait_until(lambda: len(self.list_processes()) == len(self.members), "all processes answer", 240)
            self.run_pulse("store", "init")
            self.wait_until_ready()
            self.cleanups = self.cleanups.pop_all()
        return self

    def __exit__(self, *_):
        self.cleanups.close()

    def get_namespace(self, zone):
        return f"{self.directory.name}-{zone}"

    def create_network(self):
        run_command("sysctl", "net.ipv4.ip_forward=1")
        run_command("nft", "add table ip faults; add chain ip faults forward { type filter hook forward priority 0; }")
        for index in range(ZONE_COUNT):
            zone, router = get_zone(index), f"10.42.{index}.1"
            namespace = self.get_namespace(zone)
            run_command("ip", "netns", "add", namespace)
            self.cleanups.callback(run_command, "ip", "netns", "delete", namespace)
            run_command("ip", "-batch", "-", input=f"link add {zone} type veth peer name eth0 netns {namespace}\n"
                        f"address add {router}/24 dev {zone}\nlink set {zone} up\n")
            run_command("ip", "-netns", namespace, "-batch", "-", input=f"address add {get_host(index)}/24 dev eth0\n"
                        f"link set eth0 up\nlink set lo up\nroute add 10.42.0.0/16 via {router}\n")

    def create_command(self, *arguments):
        return [self.installation_directory / "bin/pulse", *arguments, "--config", self.directory / "cluster.yaml"]

    def fetch_command(self, member):
        return member["id"], run_command(*self.create_command("run", "--id", member["id"], "--print-command"))

    def run_pulse(self, *arguments):
        if arguments != ("up",):
            return super().run_pulse(*arguments)
        self.start_stopped_processes()
        return self.wait_until_ready()

    def start_stopped_processes(self):
        for member in self.members:
            if member["id"] not in self.children or self.children[member["id"]].poll() is not None:
                with open(self.state_directory / "logs" / f"{member['id']}.log", "a") as log:
                    self.children[member["id"]] = subprocess.Popen(
                        ["ip", "netns", "exec", self.get_namespace(member["zone"]),
                         "bash", "-c", "exec " + self.commands[member["id"]]], stdout=log, stderr=log)
        self.processes = [member | {"pid": self.children[member["id"]].pid, "admin_url": "http://" + member["admin"],
                                    "http_url": "http://" + member.get("http", "")} for member in self.members]

    def wait_until_ready(self):
        wait_until(lambda: time.sleep(0.5) or len(self.list_processes(ready=True)) == len(self.members),
                   "all processes are ready", 150)

    def kill_children(self):
        for child in self.children.values():
            child.kill()
            child.wait()

    def find_sync_records(self, replica):
        return list((self.directory / "records").rglob(replica["id"] + ".synced*"))

    def list_zone(self, zone):
        return [process for process in self.processes if process["zone"] == zone]

    def list_steps(self):
        """Returns (name, whether requests may fail, action). Each fault hits the zone that leads shard 0."""
        def create_step(name, fault, allows_errors=True):
            return name, allows_errors, lambda: fault(self.find_process(shard=0, leader=True)["zone"])

        both_directions, outbound, inbound = ["iifname {}", "oifname {}"], ["iifname {}"], ["oifname {}"]
        lossy = [match + " numgen random mod 100 < 25" for match in both_directions]
        return [
            create_step("partition zone", partial(self.drop_packets, both_directions, FAULT_S)),
            create_step("short partitions", partial(self.repeat_partitions, both_directions)),
            create_step("drop outbound", partial(self.drop_packets, outbound, FAULT_S)),
            create_step("drop inbound", partial(self.drop_packets, inbound, FAULT_S)),
            create_step("partition two zones", partial(self.drop_packets_to_one_zone, FAULT_S)),
            create_step("lossy zone", partial(self.drop_packets, lossy, FAULT_S)),
            create_step("pause zone", self.pause_zone),
            create_step("slow zone", self.slow_zone),
            create_step("crash zone", self.crash_zone),
            create_step("partition, crash leader", partial(self.crash_successor, both_directions)),
            create_step("partition past retention", partial(self.drop_packets, both_directions, 36)),
            create_step("drain zone", self.drain_zone, allows_errors=False),
            create_step("surge, partition zone",
                        lambda zone: self.run_surge(partial(self.drop_packets, both_directions, FAULT_S, zone))),
            ("saturated leader", True, self.saturate_leader),
            ("two old disks", True, lambda: self.restart_with_old_disks(
                [self.copy_disk(replica) for replica in self.list_processes(shard=0)[:2]])),
        ]

    @contextlib.contextmanager
    def add_drop_rules(self, matches, zone):
        run_command("nft", "; ".join(f"add rule ip faults forward {match.format(zone)} drop" for match in matches))
        try:
            yield
        finally:
            run_command("nft", "flush chain ip faults forward")

    def drop_packets(self, matches, duration_s, zone):
        with self.add_drop_rules(matches, zone):
            time.sleep(duration_s)

    def drop_packets_to_one_zone(self, duration_s, zone):
        other = next(member["zone"] for member in self.members if member["zone"] != zone)
        self.drop_packets([f"iifname {{}} oifname {other}", f"iifname {other} oifname {{}}"], duration_s, zone)

    def repeat_partitions(self, matches, zone):
        """The durations are around the lease, the election timeout and the longest lapse."""
        for duration_s in (0.4, 0.8, 1.2, 2, 3.2):
            self.drop_packets(matches, duration_s, zone)
            time.sleep(1.5)

    def pause_zone(self, zone):
        with pause_processes(self.list_zone(zone)):
            time.sleep(FAULT_S)

    def slow_zone(self, zone):
        """Lets the zone run for 50 ms in every 400 ms."""
        for _ in range(25):
            with pause_processes(self.list_zone(zone)):
                time.sleep(0.35)
            time.sleep(0.05)

    def saturate_leader(self):
        """Lets shard 0's leader run for 10 ms in every 60 ms, so that it answers its followers but its calls queue."""
        leader = self.find_process(shard=0, leader=True)
        for _ in range(250):
            with pause_processes([leader]):
                time.sleep(0.05)
            time.sleep(0.01)

    def crash_zone(self, zone):
        self.kill_processes(self.list_zone(zone))
        time.sleep(4)
        self.run_pulse("up")

    def crash_successor(self, matches, zone):
        """Kills shard 0's next leader while the zone of the previous one is still cut off."""
        candidates = [process for process in self.processes if process["zone"] != zone]
        with self.add_drop_rules(matches, zone):
            self.kill_processes([self.find_process(candidates, shard=0, leader=True)])
            self.start_stopped_processes()
            time.sleep(FAULT_S)
        self.wait_until_ready()

    def drain_zone(self, zone):
        """Acts as the load balancer, which stops using a gateway that is not ready."""
        gateway = self.find_process(service="gateway", zone=zone)
        exclusion_file = self.control_directory / gateway["id"]
        with concurrent.futures.ThreadPoolExecutor() as executor:
            drain = executor.submit(self.run_pulse, "zone", "drain", zone)
            wait_until(lambda: drain.done() or self.list_processes([gateway], ready=False), "the gateway is not ready")
            exclusion_file.touch()
            drain.result()
        time.sleep(4)
        self.run_pulse("zone", "undrain", zone)
        exclusion_file.unlink()
