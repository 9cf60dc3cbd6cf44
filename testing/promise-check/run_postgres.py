#!/usr/bin/env python3
"""Checks the promises in docs/guarantees.md for an integration with PostgreSQL, under load and faults."""

import argparse
import asyncio
import gc
import pathlib
import re
import sys
import tempfile
import time
from functools import partial

from client import Client, scale_streams
from cluster import wait_until
from history import (check_answers, check_apply_counts, check_availability, check_freshness, group_violations,
                     select_operations)
from postgres.database import Database
from postgres.faults import INCREMENT_ALL, Faults
from postgres.integrations import CLUSTER_CLASSES
from postgres.workload import ALL_KEYS, FREQUENT_COMMITS, IDLE_KEYS, JOIN_READS, STREAMS
from recording import format_hit_rate, print_phases, record_history, report_violations

WORKER_COUNT = 2
WARM_UP_S = 20
MIN_IDLE_HIT_RATE = 0.95
MAX_HIT_AFTER_SILENCE_S = 2.5  # The documented 2 s, and a tick of the monitor.


def send_reads(cluster, endpoints, keys):
    async def read_sequentially(client):
        return [await client.send_request("GET", endpoint, key) for endpoint in endpoints for key in keys]

    return [read for gateway in cluster.list_gateways() for read in asyncio.run(read_sequentially(Client(gateway, None)))]


def wait_for_hits(faults):
    """Returns once every read of IDLE_KEYS hits, so that each fault meets cached results."""
    def is_cached():
        reads = send_reads(faults.cluster, JOIN_READS, IDLE_KEYS)
        faults.operations += reads
        return all(read.is_hit for read in reads)

    wait_until(is_cached, "every read of IDLE_KEYS is a hit")


def create_schedule(faults, pattern):
    def run_step(action):
        action()
        faults.record_totals()
        wait_for_hits(faults)

    return [("warm-up", True, partial(run_step, partial(time.sleep, WARM_UP_S))),
            ("no fault", False, partial(time.sleep, 5)),
            *((name, True, partial(run_step, action)) for name, action in faults.list_steps() if re.search(pattern, name)),
            ("recovery", True, partial(time.sleep, 2)), ("recovered", False, partial(time.sleep, 0))]


def check_hit_rates(operations, phase):
    for endpoint in JOIN_READS:
        reads = [read for read in select_operations(operations, phase) if read.endpoint == endpoint and read.key in IDLE_KEYS]
        print(f"Hit rate of {endpoint} under unrelated writes: {format_hit_rate(reads)}")
        if not reads or sum(read.is_hit for read in reads) < MIN_IDLE_HIT_RATE * len(reads):
            yield "too_few_hits", f"{endpoint} had {format_hit_rate(reads)} hits in {len(reads)} reads of IDLE_KEYS"


def check_outages(operations, outages):
    for start_s, end_s in outages:
        hits = [hit for hit in operations if hit.is_hit and start_s <= hit.start_s and hit.end_s < end_s]
        print(f"The last hit started {max((hit.start_s - start_s for hit in hits), default=0):.2f} s into a database pause")
        for hit in hits:
            if hit.start_s > start_s + MAX_HIT_AFTER_SILENCE_S:
                yield "hit_during_outage", f"{hit.start_s - start_s:.2f} s after the database paused: {hit}"


def check_detection(cluster, database, operations):
    """Makes a write that bypasses tracking, which check_freshness must report."""
    control = Faults(cluster, database)
    wait_for_hits(control)
    control.record_write(partial(database.bypass_tracking, INCREMENT_ALL), ALL_KEYS)
    control.record_totals()
    reads = send_reads(cluster, JOIN_READS, IDLE_KEYS)
    descriptions = {description.partition(": ")[2] for kind, description in
                    check_freshness(operations + control.operations + reads) if kind == "stale_read"}
    stale_reads = [read for read in reads if str(read) in descriptions]
    print(f"A write that bypassed tracking made {len(stale_reads)} of {len(reads)} reads stale")
    for endpoint in set(JOIN_READS) - {read.endpoint for read in stale_reads}:
        yield "staleness_undetected", f"no read of {endpoint} was reported after a write that bypassed tracking"


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("integration", choices=CLUSTER_CLASSES)
    parser.add_argument("--faults", default="", metavar="REGEX", help="inject only the faults with a matching name")
    parser.add_argument("--load-factor", type=float, default=1, help="multiplies every request rate")
    parser.add_argument("--frequent-commits", action="store_true",
                        help="add enough writes that each gateway passes its barriers in groups (R22)")
    return parser.parse_args()


def main():
    options = parse_options()
    gc.disable()  # A collection of the growing history would stall the workers, which inherit this.
    directory = pathlib.Path(tempfile.mkdtemp(prefix="promise-check-"))
    streams = scale_streams(STREAMS, options.load_factor)
    if options.frequent_commits:
        streams.append(FREQUENT_COMMITS)
    with Database(directory, len(ALL_KEYS)) as database:
        database.create_schema()
        with CLUSTER_CLASSES[options.integration](directory, database) as cluster:
            cluster.start_stopped_processes()
            faults = Faults(cluster, database)
            load, phases, errors = record_history(cluster, cluster.list_gateways(), streams, WORKER_COUNT,
                                                  create_schedule(faults, options.faults))
            faults.record_totals()
            operations = load + faults.operations + send_reads(cluster, ["get_view"], ALL_KEYS)
            apply_counts = {write.id: 0 for write in operations if write.is_write and write.id is not None}
            apply_counts |= dict(database.run_sql("SELECT id, count(*) FROM applied_writes GROUP BY id"))
            errors += [("logged_error", line) for line in cluster.search_logs(r"ERROR.*(?i:audit|Manager)")]
            print_phases(load, phases)
            if not errors:
                errors += check_detection(cluster, database, operations)
    violations = group_violations(errors, check_freshness(operations), check_apply_counts(operations, apply_counts),
                                  check_availability(load, phases), check_hit_rates(load, phases[1]),
                                  check_answers(load, cluster.crashes), check_outages(load, faults.outages))
    return report_violations(violations, directory, (operations, phases))


if __name__ == "__main__":
    sys.exit(main())
