#!/usr/bin/env python3
"""Records where one host of a `pulse multihost` run spends its time, until it is terminated.

Usage: sample-host.py PLAN_DIRECTORY HOST OUTPUT_FILE

The output is XZ-compressed JSON, which summarize-hosts.py reads. It is rewritten every third sample.
A series holds a gauge's value, or a counter's increase per second, at each of the sample times.
"""

import json
import lzma
import random
import re
import socket
import statistics
import sys
import threading
import time
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SAMPLE_INTERVAL_S = 5
PROBE_INTERVAL_S = 0.25
PROBED_HOST_COUNT = 5
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
THREAD_GROUPS = {
    "C1 ": "jit", "C2 ": "jit", "G1 ": "gc", "GC ": "gc", "VM Thread": "gc", "pulse-main": "loop",
    "pulse-worker": "handlers", "ForkJoin": "handlers", "pulse-disk": "disk",
}
SKIPPED_METRICS = re.compile(r"_bucket|_max|budget|_limit_bytes|_info|audit|slices|endpoint_mode|_bytes$|saved_runs")
MAXIMUM_METRICS = {"link_latency_nanoseconds", "queue_delay_nanoseconds"}


def read_url(url: str) -> str:
    """Returns the empty string for a process that is not ready, paused or dead."""
    try:
        with urllib.request.urlopen(url, timeout=1.5) as response:
            return response.read().decode() or " "
    except OSError:
        return ""


def read_host_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {f"host cpu_{state}_total": int(count) / 100 for state, count in zip(CPU_STATES, ticks)}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *fields = line.replace(":", " ").split()
        counters[f"host {name}_packets_total"] = int(fields[1]) + int(fields[9])
        counters[f"host {name}_bytes_total"] = int(fields[0]) + int(fields[8])
    names, values = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")]
    counters["host retransmits_total"] = int(values[names.index("RetransSegs")])
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    counters["host disk_busy_total"] = max((int(fields[12]) / 1000 for fields in disks), default=0)
    return counters


def read_thread_counters() -> dict[str, float]:
    """Returns each thread's seconds on a CPU and in a run queue. A key ends with `#` and the thread's id."""
    counters = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            arguments = (process / "cmdline").read_text().split("\0")
            is_server = "--id" in arguments and arguments[0].endswith("java")
            owner = arguments[arguments.index("--id") + 1] if is_server else "other"
            for thread in (process / "task").iterdir():
                name = (thread / "comm").read_text()
                group = next((group for prefix, group in THREAD_GROUPS.items() if name.startswith(prefix)), "rest")
                if not is_server:
                    group = Path(arguments[0]).name or "kernel"
                running_ns, runnable_ns, _ = map(int, (thread / "schedstat").read_text().split())
                counters[f"{owner} run_{group}_total#{thread.name}"] = running_ns / 1e9
                if group in ("loop", "handlers"):
                    counters[f"{owner} runnable_{group}_total#{thread.name}"] = runnable_ns / 1e9
        except OSError:
            pass  # The process or thread has ended.
    return counters


def read_metrics(process_id: str, admin_address: str) -> dict[str, float]:
    values = defaultdict(float)
    for name, labels, value in re.findall(r"^pulse_(\w+)(\{.*\})? (\S+)$", read_url(f"http://{admin_address}/metrics"), re.M):
        if name in MAXIMUM_METRICS:
            values[f"{process_id} {name}"] = max(values[f"{process_id} {name}"], float(value))
        elif not SKIPPED_METRICS.search(name) and 'le="' not in labels:
            status = re.search(r'(?:status|reason)="(\w+)"', labels)
            values[f"{process_id} {status[1] + '_' if status else ''}{name}"] += float(value)
    return values


def probe_round_trips(addresses: list[tuple[str, int]], round_trips_ms: list[float]) -> None:
    """Times TCP handshakes with other hosts' `serve` commands. Only the kernels and the network take part."""
    while True:
        for address in addresses:
            time.sleep(PROBE_INTERVAL_S)
            try:
                with socket.socket() as connection:
                    connection.settimeout(2)
                    start_s = time.monotonic()
                    connection.connect(address)
                    round_trips_ms.append(1000 * (time.monotonic() - start_s))
            except OSError:
                pass  # That host has not started, or has finished.


def record_ready_times(admin_addresses: dict[str, str], ready_times: dict[str, float]) -> None:
    while len(ready_times) < len(admin_addresses):
        time.sleep(1)
        for process_id, address in admin_addresses.items():
            if process_id not in ready_times and read_url(f"http://{address}/readyz"):
                ready_times[process_id] = round(time.time(), 1)


def record_samples(plan_directory: Path, host: str, output_file: Path) -> None:
    plan = json.loads((plan_directory / "plan.json").read_text())
    processes = re.findall(r"\{id: ([\w-]+),.*admin: '([^']+)'", (plan_directory / "cluster.yaml").read_text())
    admin_addresses = {process_id: address for process_id, address in processes if address.startswith(host + ":")}
    peers = random.sample(plan["hosts"], min(PROBED_HOST_COUNT, len(plan["hosts"])))
    probe_addresses = [(socket.gethostbyname(peer), plan["probePort"]) for peer in peers if peer != host]
    round_trips_ms, ready_times, times, series = [], {}, [], defaultdict(list)
    threading.Thread(target=probe_round_trips, args=(probe_addresses, round_trips_ms), daemon=True).start()
    threading.Thread(target=record_ready_times, args=(admin_addresses, ready_times), daemon=True).start()
    pool = ThreadPoolExecutor()
    previous_readings: dict[str, tuple[float, float]] = {}
    while True:
        time.sleep(SAMPLE_INTERVAL_S - time.time() % SAMPLE_INTERVAL_S)
        now_s = time.time()
        readings = read_host_counters() | read_thread_counters()
        for metrics in pool.map(read_metrics, admin_addresses.keys(), admin_addresses.values()):
            readings |= metrics
        if round_trips_ms:
            readings["host round_trip_median_ms"] = statistics.median(round_trips_ms)
            readings["host round_trip_maximum_ms"] = max(round_trips_ms)
            round_trips_ms.clear()
        sample = defaultdict(float)
        for key, reading in readings.items():
            name, _, thread_id = key.partition("#")
            if thread_id:  # A thread that is renamed changes its group, and keeps its counters.
                key = ("runnable#" if " runnable_" in name else "run#") + thread_id
            if not name.endswith(("_total", "_sum", "_count")):
                sample[name] = reading
            elif times:
                previous_s, previous_reading = previous_readings.get(key, (times[-1], 0))
                sample[name] += round(max(0, reading - previous_reading) / (now_s - previous_s), 3)
            previous_readings[key] = (now_s, reading)
        times.append(now_s)
        for name in {name for name, value in sample.items() if value} | series.keys():
            series[name] += [0] * (len(times) - 1 - len(series[name])) + [float(f"{sample[name]:.3g}") or 0]
        if len(times) % 3 == 0:
            record = {"host": host, "times": [round(value, 1) for value in times], "ready_times": dict(ready_times), "series": series}
            temporary_file = output_file.with_suffix(".tmp")
            temporary_file.write_bytes(lzma.compress(json.dumps(record, separators=(",", ":"), sort_keys=True).encode()))
            temporary_file.replace(output_file)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    record_samples(Path(sys.argv[1]), sys.argv[2], Path(sys.argv[3]))
