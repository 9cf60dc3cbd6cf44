#!/usr/bin/env python3
"""Checks the promises in docs/guarantees.md on a local cluster, under load and faults."""

import argparse
import collections
import concurrent.futures
import gc
import pathlib
import pickle
import random
import re
import shutil
import sys
import tempfile
import time
from functools import partial

from authentication import check_authentication
from client import HOT_KEYS, FAN_OUT_KEYS, generate_load, read_final_state
from cluster import Cluster
from history import Phase, check_history, is_failure, select_operations

WORKER_COUNT = 4
WARM_UP_S = 12
RECOVERY_S = 3


def list_steps(cluster):
    """Returns (name, whether requests may fail, action) for each step of a round."""
    leader = {"shard": 0, "leader": True}
    return [
        ("switch cache modes", False, cluster.switch_cache_modes),
        ("drain counters-0", False, partial(cluster.drain_process, id="counters-0")),
        ("drain gateway-1", False, partial(cluster.drain_process, id="gateway-1")),
        ("drain leader", False, partial(cluster.drain_process, **leader)),
        ("crash follower", False, partial(cluster.crash_process, shard=1, leader=False)),
        ("pause left-0", True, partial(cluster.pause_process, id="left-0")),
        ("pause gateway-0", True, partial(cluster.pause_process, id="gateway-0")),
        ("pause counters-1", True, partial(cluster.pause_process, id="counters-1")),
        ("pause leader", True, partial(cluster.pause_process, shard=1, leader=True)),
        ("crash counters-1", True, partial(cluster.crash_process, id="counters-1")),
        ("crash leader", True, partial(cluster.crash_process, **leader)),
        ("crash all replicas", True, cluster.crash_store),
        ("empty leader disk", True, partial(cluster.replace_leader_disk, restores_copy=False)),
        ("old leader disk", True, partial(cluster.replace_leader_disk, restores_copy=True)),
    ]


def create_schedule(cluster, options):
    schedule = [("warm-up", True, partial(time.sleep, WARM_UP_S)), ("no fault", False, partial(time.sleep, 5))]
    if options.mode == "strict":
        steps = [step for step in list_steps(cluster) if re.search(options.faults, step[0])]
        schedule += steps + random.choices(steps, k=options.extra_faults)
        schedule += [("recovery", True, partial(time.sleep, 2)), ("recovered", False, partial(time.sleep, 0))]
    return schedule


def record_history(cluster, schedule):
    gateways, stop_file, phases = cluster.list_processes(service="gateway"), cluster.directory / "stop", []
    with concurrent.futures.ProcessPoolExecutor(WORKER_COUNT) as executor:
        workers = [executor.submit(generate_load, gateways[index % len(gateways)], cluster.tls_directory,
                                   index, WORKER_COUNT, stop_file) for index in range(WORKER_COUNT)]
        try:
            for name, allows_errors, action in schedule:
                print(name, file=sys.stderr)
                start_s = time.monotonic()
                action()
                time.sleep(RECOVERY_S)
                phases.append(Phase(name, start_s, time.monotonic(), allows_errors))
        finally:
            stop_file.touch()
        operations = [operation for worker in workers for operation in worker.result()]
    operations.sort(key=lambda operation: operation.start_s)
    cluster.run_pulse("cache", "off")
    return operations, read_final_state(gateways[0], cluster.tls_directory, operations), phases


def format_hit_rate(operations):
    hits = [operation.is_hit for operation in operations if not operation.is_write and operation.status == 200]
    return f"{sum(hits) / max(len(hits), 1):.0%}"


def print_summary(operations, phases):
    print(f"{'phase':20}{'s':>5}{'requests':>10}{'hits':>6}{'max read s':>12}{'max write s':>13}  failures")
    for phase in phases:
        selected = select_operations(operations, phase)
        read_s, write_s = (max((operation.end_s - operation.start_s for operation in selected
                                if operation.is_write == is_write), default=0) for is_write in (False, True))
        failures = collections.Counter(f"{'write' if operation.is_write else 'read'} {operation.status}"
                                       for operation in selected if is_failure(operation))
        print(f"{phase.name:20}{phase.end_s - phase.start_s:5.1f}{len(selected):10}{format_hit_rate(selected):>6}"
              f"{read_s:12.2f}{write_s:13.2f}  {dict(sorted(failures.items())) or ''}")
    fault_free = select_operations(operations, phases[1])
    for endpoint, keys in (("get_value", HOT_KEYS), ("get_far_bucket", HOT_KEYS), ("get_page", FAN_OUT_KEYS)):
        selected = [operation for operation in fault_free if operation.endpoint == endpoint and operation.key in keys]
        print(f"Hit rate of {endpoint} on keys {keys[0]} to {keys[-1]} without faults: {format_hit_rate(selected)}")
    print(f"{len(operations)} requests, of which {sum(operation.is_write for operation in operations)} writes")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mode", choices=["strict", "ttl", "async"], default="strict",
                        help="ttl and async are unsafe, run without faults and must fail the check")
    parser.add_argument("--plaintext", action="store_true", help="run without TLS")
    parser.add_argument("--faults", default="", metavar="REGEX", help="inject only the faults with a matching name")
    parser.add_argument("--extra-faults", type=int, default=0, metavar="COUNT", help="random faults to append")
    parser.add_argument("--dependency-budget", default="32MiB", metavar="SIZE", help="1MiB forces evictions")
    return parser.parse_args()


def main():
    options = parse_options()
    gc.disable()  # A collection of the growing history would stall the workers, which inherit this.
    directory = pathlib.Path(tempfile.mkdtemp(prefix="promise-check-"))
    # The audit would detect an unsafe mode and turn its caching off.
    audit_sample_rate = 1 if options.mode == "strict" else 0
    with Cluster(directory, not options.plaintext, audit_sample_rate, options.dependency_budget) as cluster:
        if options.mode != "strict":
            cluster.enable_unsafe_mode(options.mode)
        operations, final_reads, phases = record_history(cluster, create_schedule(cluster, options))
        authentication_errors = [] if options.plaintext else list(check_authentication(cluster))
    violations = check_history(operations, final_reads, phases)
    violations["authentication"] = authentication_errors
    # An audit alarm is such an error.
    violations["logged_error"] = cluster.search_logs(" ERROR (?!HandlerRun - Handler counters.throw_after_batch)")
    print_summary(operations, phases)
    if not any(violations.values()):
        shutil.rmtree(directory)
        print("PASSED")
        return 0
    for kind, descriptions in violations.items():
        if descriptions:
            print(f"{kind}: {len(descriptions)}", *descriptions[:5], sep="\n  ")
    (directory / "history.pickle").write_bytes(pickle.dumps((operations, final_reads, phases)))
    print(f"FAILED. The history, logs and data are in {directory}")
    return 1


if __name__ == "__main__":
    sys.exit(main())
