"""A cluster with so many shards that the outage of one is narrow (R23), and the faults of single shards."""

import random
import time
from functools import partial

from cluster import Cluster, pause_processes

SHARD_COUNT = 17  # The outage of one shard is narrow, and that of two is wide.
REPLICA_JVM_OPTIONS = ["-Xmx192m", "-Xms32m", "-XX:TieredStopAtLevel=1"]
# The durations are around the link timeout, the lease, the longest lapse and the longest wait of reads.
PAUSE_DURATIONS_S = (0.5, 0.8, 1.2, 2, 3.2, 4.5)


class ManyShardCluster(Cluster):
    """Its faults pause no other follower, because that would make every outage wide."""

    def __init__(self, directory, config, uses_tls):
        super().__init__(directory, config | {"store": {"shards": SHARD_COUNT},
                                              "jvm_options": REPLICA_JVM_OPTIONS + config["jvm_options"]}, uses_tls)

    def list_steps(self):
        """Returns (name, whether requests may fail, action)."""
        return [
            ("repeated failovers", True, partial(self.repeat_failovers, 0)),
            ("pause each leader", True, self.pause_each_leader),
            ("shard without majority", True, self.pause_followers),
            ("narrow, then wide", True, self.widen_outage),
            ("narrow, pause holders", True, self.fail_over_past_holders),
            ("crash leaders in turn", True, self.crash_leaders),
            ("surge, failovers", True, partial(self.run_surge, partial(self.repeat_failovers, 0))),
        ]

    def list_replicas(self, shard):
        return [process for process in self.processes if process.get("shard") == shard]

    def find_leader(self, shard):
        return self.find_process(self.list_replicas(shard), leader=True)

    def repeat_failovers(self, shard):
        for duration_s in PAUSE_DURATIONS_S:
            with pause_processes([self.find_leader(shard)]):
                time.sleep(duration_s)
            time.sleep(random.uniform(0, 1))

    def pause_each_leader(self):
        """Some leader is always late, and every counter's shard fails once."""
        for shard in range(SHARD_COUNT):
            with pause_processes([self.find_leader(shard)]):
                time.sleep(random.choice(PAUSE_DURATIONS_S[1:4]))

    def pause_followers(self):
        for shard in random.sample(range(SHARD_COUNT), 3):
            leader_id = self.find_leader(shard)["id"]
            with pause_processes([replica for replica in self.list_replicas(shard) if replica["id"] != leader_id]):
                time.sleep(PAUSE_DURATIONS_S[-1])

    def widen_outage(self):
        """The outage of one shard becomes wide, and then narrow again."""
        for _ in range(4):
            first_shard, *other_shards = random.sample(range(SHARD_COUNT), 4)
            other_leaders = [self.find_leader(shard) for shard in other_shards]
            with pause_processes(self.list_replicas(first_shard)):
                time.sleep(random.uniform(0.5, 1.5))
                with pause_processes(other_leaders):
                    time.sleep(1.5)
                time.sleep(1)

    def fail_over_past_holders(self):
        """Pauses one holder with each leader, so that it reclaims keys that changed meanwhile."""
        for shard in random.sample(range(SHARD_COUNT), 6):
            holder = random.choice([process for process in self.processes if "shard" not in process])
            with pause_processes([self.find_leader(shard), holder]):
                time.sleep(PAUSE_DURATIONS_S[4])

    def crash_leaders(self):
        for shard in range(SHARD_COUNT):
            self.kill_processes([self.find_leader(shard)])
            time.sleep(1)
        self.run_pulse("up")
