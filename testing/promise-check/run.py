#!/usr/bin/env python3
"""Checks the promises in docs/guarantees.md on a local cluster, under load and faults."""

import argparse
import gc
import pathlib
import random
import re
import sys
import tempfile
import time
from functools import partial

from authentication import check_authentication
from client import HOT_KEYS, FAN_OUT_KEYS, LARGE_CACHE_STREAM, RANKED_STREAM, STREAMS, read_final_state, scale_streams
from cluster import LEASE_S, TOOL_DIRECTORY, Cluster, compile_sources, find_library_classpath
from history import check_answers, check_history, group_violations, select_operations
from recording import format_hit_rate, print_phases, record_history, report_violations
from shards import ManyShardCluster
from zones import ZoneCluster

WARM_UP_S = 12
SHORT_PAUSE_S = 0.9  # Just below the default lease.
RETENTION_S = 30  # How long a silent link stays open.
SERVICES = ("gateway", "left", "right", "counters")


def list_steps(cluster):
    """Returns (name, whether requests may fail, action) for each step of a round."""
    leader = {"shard": 0, "leader": True}

    def pause_past_lease(**fields):
        cluster.pause_process(random.uniform(2, 3) * LEASE_S, **fields)

    return [
        ("switch cache modes", False, cluster.switch_cache_modes),
        ("drain counters-0", False, partial(cluster.drain_process, id="counters-0")),
        ("drain gateway-1", False, partial(cluster.drain_process, id="gateway-1")),
        ("drain leader", False, partial(cluster.drain_process, **leader)),
        ("crash follower", False, partial(cluster.crash_process, shard=1, leader=False)),
        ("short pause counters-0", True, partial(cluster.pause_process, SHORT_PAUSE_S, id="counters-0")),
        ("short pause gateway-1", True, partial(cluster.pause_process, SHORT_PAUSE_S, id="gateway-1")),
        ("short pause leader", True, partial(cluster.pause_process, SHORT_PAUSE_S, **leader)),
        ("pause left-0", True, partial(cluster.pause_process, id="left-0")),
        ("pause gateway-0", True, partial(cluster.pause_process, id="gateway-0")),
        ("pause counters-1", True, partial(cluster.pause_process, id="counters-1")),
        ("pause leader", True, partial(cluster.pause_process, shard=1, leader=True)),
        ("long pause left-1", True, partial(pause_past_lease, id="left-1")),
        ("long pause counters-0", True, partial(pause_past_lease, id="counters-0")),
        ("long pause gateway-1", True, partial(pause_past_lease, id="gateway-1")),
        ("long pause leader", True, partial(pause_past_lease, **leader)),
        ("long pause all counters", True, partial(cluster.pause_matching_processes, 10, service="counters")),
        ("long pause followers", True, partial(cluster.pause_matching_processes, 15, shard=0, leader=False)),
        ("long pause all", True, partial(cluster.pause_matching_processes, 10)),
        ("pause past retention", True, partial(cluster.pause_process, RETENTION_S + LEASE_S, id="right-0")),
        ("frequent pauses", True, partial(cluster.pause_repeatedly, 10, id="counters-0")),
        ("drain, crash source", True, partial(cluster.crash_during_drain, "counters-0", "counters-0")),
        ("drain, crash destination", True, partial(cluster.crash_during_drain, "left-0", "left-1")),
        ("crash counters-1", True, partial(cluster.crash_process, id="counters-1")),
        ("crash leader", True, partial(cluster.crash_process, **leader)),
        ("two failovers", True, cluster.fail_over_twice),
        ("failover during pause", True, lambda: cluster.fail_over_during_pause(
            [cluster.find_process(id=name) for name in ("gateway-0", "counters-0")])),
        ("lose quorum", True, cluster.lose_quorum),
        ("crash all replicas", True, cluster.crash_store),
        ("start without disks", True, cluster.start_without_disks),
        ("empty leader disk", True, partial(cluster.replace_leader_disk, restores_copy=False)),
        ("old leader disk", True, partial(cluster.replace_leader_disk, restores_copy=True)),
        ("reshard to 3, crashes", True, partial(cluster.reshard_with_crashes, 3)),
        ("reshard to 2, crashes", True, partial(cluster.reshard_with_crashes, 2)),
        ("surge", True, cluster.run_surge),
        ("surge, crash leader", True, partial(cluster.run_surge, partial(cluster.crash_process, **leader))),
        ("surge, pause counters-0", True, partial(cluster.run_surge, partial(cluster.pause_process, id="counters-0"))),
        ("replace replica", True, cluster.replace_replica_with_old_disk),
        ("add replicas", True, cluster.add_replicas_with_old_disks),
    ]


def list_upgrade_steps(cluster):
    """Returns the steps of the changelog's upgrade, with faults while the services have both versions."""
    def list_restarts(index):
        return [(f"upgrade {service}-{index}", True, partial(cluster.restart_together, id=f"{service}-{index}"))
                for service in SERVICES]

    return [
        *((f"upgrade shard {shard}", True, partial(cluster.restart_together, shard=shard)) for shard in (0, 1)),
        *list_restarts(0),
        ("mixed: pause counters-0", True, partial(cluster.pause_process, 10, id="counters-0")),
        ("mixed: pause left-1", True, partial(cluster.pause_process, 10, id="left-1")),
        ("mixed: pause followers", True, partial(cluster.pause_matching_processes, 10, shard=0, leader=False)),
        ("mixed: crash leader", True, partial(cluster.crash_process, shard=1, leader=True)),
        *list_restarts(1),
        ("finalize", False, partial(cluster.run_pulse, "upgrade", "finalize")),
    ]


def create_schedule(cluster, options):
    schedule = [("warm-up", True, partial(time.sleep, WARM_UP_S)), ("no fault", False, partial(time.sleep, 5))]
    if options.mode == "strict":
        steps = cluster.list_steps() if options.zones or options.many_shards else list_steps(cluster)
        steps = [step for step in steps if re.search(options.faults, step[0])]
        if options.upgrade_from:
            schedule += list_upgrade_steps(cluster)
        repeatable_steps = [step for step in steps if not step[0].startswith(("reshard", "add replicas"))]
        schedule += steps + random.choices(repeatable_steps, k=options.extra_faults)
        schedule += [("recovery", True, partial(time.sleep, 2)), ("recovered", False, partial(time.sleep, 0))]
    return schedule


def create_cluster(directory, options):
    compile_sources(directory, find_library_classpath(), *TOOL_DIRECTORY.glob("*Application.java"))
    application = {"class": "RankedApplication", "classpath": ["classes"],
                   "trusted_calls": ["CounterApplication.delayInitialValue"]}
    cluster_type = ZoneCluster if options.zones else ManyShardCluster if options.many_shards else Cluster
    cluster = cluster_type(directory, {
        "application": application,
        "services": {name: {"instances": 2, "entry": name == "gateway"} for name in SERVICES},
        "store": {"shards": 2},
        # The audit would detect an unsafe mode and turn its caching off.
        "audit_sample_rate": 1 if options.mode == "strict" else 0,
        "memory": {"dependencies": options.dependency_budget},
        "jvm_options": options.jvm_option,
    }, uses_tls=not options.plaintext)
    if options.upgrade_from:
        cluster.installation_directory = options.upgrade_from
    return cluster


def print_summary(operations, phases):
    print_phases(operations, phases)
    fault_free = select_operations(operations, phases[1])
    for endpoint, keys in (("get_value", HOT_KEYS), ("get_far_bucket", HOT_KEYS), ("get_page", FAN_OUT_KEYS)):
        selected = [operation for operation in fault_free if operation.endpoint == endpoint and operation.key in keys]
        print(f"Hit rate of {endpoint} on keys {keys[0]} to {keys[-1]} without faults: {format_hit_rate(selected)}")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mode", choices=["strict", "ttl", "async"], default="strict",
                        help="ttl and async are unsafe, run without faults and must fail the check")
    parser.add_argument("--plaintext", action="store_true", help="run without TLS")
    parser.add_argument("--faults", default="", metavar="REGEX", help="inject only the faults with a matching name")
    parser.add_argument("--extra-faults", type=int, default=0, metavar="COUNT", help="random faults to append")
    parser.add_argument("--dependency-budget", default="32MiB", metavar="SIZE", help="1MiB forces evictions")
    parser.add_argument("--upgrade-from", type=pathlib.Path, metavar="DIR",
                        help="start with the release that is installed in DIR, and upgrade it before the faults")
    parser.add_argument("--load-factor", type=float, default=1, help="multiplies every request rate except those of surges")
    parser.add_argument("--large-caches", action="store_true", help="add enough entries that leases lapse in a failover")
    topology = parser.add_mutually_exclusive_group()
    topology.add_argument("--zones", action="store_true",
                          help="run three zones in network namespaces, with their own faults and no TLS; needs root")
    topology.add_argument("--many-shards", action="store_true", help="run 17 shards, with faults of single shards")
    parser.add_argument("--jvm-option", action="append", default=[], metavar="OPTION", help="for every process")
    options = parser.parse_args()
    options.plaintext |= options.zones
    return options


def main():
    options = parse_options()
    gc.disable()  # A collection of the growing history would stall the workers, which inherit this.
    directory = pathlib.Path(tempfile.mkdtemp(prefix="promise-check-"))
    with create_cluster(directory, options) as cluster:
        if options.mode != "strict":
            cluster.enable_unsafe_mode(options.mode)
        gateways = cluster.list_processes(service="gateway")
        streams = STREAMS + [LARGE_CACHE_STREAM] * options.large_caches + [RANKED_STREAM]
        streams = scale_streams(streams, options.load_factor)
        operations, phases, step_errors = record_history(cluster, gateways, streams, 2 * len(gateways),
                                                         create_schedule(cluster, options))
        cluster.run_pulse("cache", "off")
        final_reads = read_final_state(gateways[0], cluster.tls_directory, operations)
        authentication_errors = [] if options.plaintext else list(check_authentication(cluster))
    violations = group_violations(step_errors, check_history(operations, final_reads, phases),
                                  check_answers(operations, cluster.crashes))
    violations["authentication"] = authentication_errors
    # An audit alarm is such an error.
    expected_errors = ["HandlerRun - Handler counters.throw_after_batch"]
    expected_errors += [f"RecoveryGate - The data of {replica_id} .*/superseded-" for replica_id in cluster.restored_ids]
    if options.zones:  # These replicas start before `pulse store init`.
        expected_errors.append("RecoveryGate - .* all replicas of its shard are empty")
    violations["logged_error"] = cluster.search_logs(f" ERROR (?!{'|'.join(expected_errors)})")
    print_summary(operations, phases)
    return report_violations(violations, directory, (operations, final_reads, phases))


if __name__ == "__main__":
    sys.exit(main())
