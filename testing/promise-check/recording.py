"""Runs a schedule of faults under load, and prints what clients saw."""

import collections
import concurrent.futures
import pickle
import shutil
import sys
import time
import traceback

from client import STOP_FILE, generate_load
from history import Phase, is_failure, select_operations

RECOVERY_S = 3


def record_history(cluster, gateways, streams, worker_count, schedule):
    """Returns the operations by start_s, the phases, and a violation if a step raised, which ends the schedule."""
    phases, violations = [], []
    with concurrent.futures.ProcessPoolExecutor(worker_count) as executor:
        workers = [executor.submit(generate_load, gateways[index % len(gateways)], cluster.tls_directory, streams,
                                   index, worker_count, cluster.control_directory) for index in range(worker_count)]
        try:
            for name, allows_errors, action in schedule:
                print(name, file=sys.stderr)
                start_s = time.monotonic()
                if allows_errors and phases and not phases[-1].allows_errors:
                    time.sleep(1)  # The fault must not affect requests of the previous phase.
                try:
                    action()
                except Exception:
                    violations.append(("step_failed", f"'{name}': {traceback.format_exc()}"))
                time.sleep(RECOVERY_S)
                phases.append(Phase(name, start_s, time.monotonic(), allows_errors))
                if violations and len(phases) > 1:
                    break
        finally:
            (cluster.control_directory / STOP_FILE).touch()
        operations = [operation for worker in workers for operation in worker.result()]
    return sorted(operations, key=lambda operation: operation.start_s), phases, violations


def format_hit_rate(operations):
    hits = [operation.is_hit for operation in operations if not operation.is_write and operation.status == 200]
    return f"{sum(hits) / max(len(hits), 1):.0%}"


def print_phases(operations, phases):
    print(f"{'phase':24}{'s':>5}{'requests':>10}{'hits':>6}{'max read s':>12}{'max write s':>13}  failures")
    for phase in phases:
        selected = select_operations(operations, phase)
        read_s, write_s = (max((operation.end_s - operation.start_s for operation in selected
                                if operation.is_write == is_write), default=0) for is_write in (False, True))
        failures = collections.Counter(f"{'write' if operation.is_write else 'read'} {operation.status}"
                                       for operation in selected if is_failure(operation))
        print(f"{phase.name:24}{phase.end_s - phase.start_s:5.1f}{len(selected):10}{format_hit_rate(selected):>6}"
              f"{read_s:12.2f}{write_s:13.2f}  {dict(sorted(failures.items())) or ''}")
    print(f"{len(operations)} requests, of which {sum(operation.is_write for operation in operations)} writes "
          f"and {sum(operation.is_hit for operation in operations)} hits")


def report_violations(violations, directory, history):
    """Returns the exit status. Deletes directory if there is no violation, or else saves history there."""
    if not any(violations.values()):
        shutil.rmtree(directory)
        print("PASSED")
        return 0
    for kind, descriptions in violations.items():
        if descriptions:
            print(f"{kind}: {len(descriptions)}", *descriptions[:5], sep="\n  ")
    (directory / "history.pickle").write_bytes(pickle.dumps(history))
    print(f"FAILED. The history, logs and data are in {directory}")
    return 1
