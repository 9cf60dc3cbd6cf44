#!/usr/bin/env python3
"""Prints where the server hosts of a `pulse multihost` run spent their time, as Markdown.

Usage: summarize-hosts.py COORDINATOR_LOG START-END[,START-END...] SAMPLE_FILE...

Each line of COORDINATOR_LOG starts with its Unix time. The windows are seconds of the traffic, and
each SAMPLE_FILE is an output of sample-host.py.
"""

import json
import lzma
import re
import sys
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from statistics import mean

COMPILING_CORES = 0.25
# Each column sums the series whose names match its pattern.
CPU_COLUMNS = {
    "Loops and handlers": r"-\d+ run_(loop|handlers)_total",
    "JIT": r"-\d+ run_jit_total",
    "Collector": r"-\d+ run_gc_total",
    "Other JVM threads": r"-\d+ run_(rest|disk)_total",
    "Outside the servers": r"^other run_",
    "Stolen": r"cpu_steal",
    "Waiting for disk": r"cpu_iowait",
    "Idle": r"cpu_idle",
}


class Host:
    def __init__(self, sample_file: Path) -> None:
        record = json.loads(lzma.decompress(sample_file.read_bytes()))
        self.name: str = record["host"]
        self.times: list[float] = record["times"]
        self.series: dict[str, list[float]] = record["series"]
        self.ready_times: dict[str, float] = record["ready_times"]

    def sum_series(self, pattern: str) -> list[tuple[float, float]]:
        matches = [values for name, values in self.series.items() if re.search(pattern, name)]
        return list(zip(self.times, map(sum, zip([0] * len(self.times), *matches))))

    def get_mean(self, pattern: str, start_s: float, end_s: float) -> float:
        return mean([value for time_s, value in self.sum_series(pattern) if start_s < time_s <= end_s] or [0])

    def find_load_end(self, traffic_start_s: float) -> float | None:
        rows = [(time_s, count) for time_s, count in self.sum_series(" store_rows$") if time_s <= traffic_start_s + 5]
        return next((time_s for time_s, count in rows if count >= 0.995 * rows[-1][1] > 0), None)

    def find_compilation_end(self, traffic_start_s: float) -> float:
        cores = self.sum_series(CPU_COLUMNS["JIT"])
        return next((time_s for time_s, value in cores if time_s > traffic_start_s + 30 and value < COMPILING_CORES), self.times[-1])


def get_percentile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


def format_cpu_shares(hosts: list[Host], start_s: float, end_s: float) -> str:
    total = sum(host.get_mean("^host cpu_", start_s, end_s) for host in hosts)
    return " | ".join(f"{sum(host.get_mean(pattern, start_s, end_s) for host in hosts) / total:.0%}" for pattern in CPU_COLUMNS.values())


def describe_hosts(hosts: list[Host], start_s: float, end_s: float) -> str:
    def get_mean(pattern: str) -> float:
        return mean(host.get_mean(pattern, start_s, end_s) for host in hosts)

    return (
        f"{mean(len(host.ready_times) for host in hosts):.1f} processes, {get_mean('cpu_steal'):.2f} cores stolen, {get_mean('cpu_idle'):.2f} idle, "
        f"{get_mean(' handler_runs_total'):,.0f} handler runs/s, round trip {get_mean('round_trip_median'):.0f} ms"
    )


def print_phase(name: str, hosts: list[Host], start_s: float, find_end: Callable[[Host], float | None]) -> None:
    ends = sorted(((end_s, host) for host in hosts if (end_s := find_end(host))), key=lambda pair: pair[0])
    first_s, median_s, most_s, last_s = (get_percentile([end_s for end_s, _ in ends], share) - start_s for share in (0, 0.5, 0.9, 1))
    last_hosts = [host for _, host in ends[-max(1, len(ends) // 50) :]]
    print(
        f"| {name} | {first_s:.0f} / {median_s:.0f} / {most_s:.0f} / {last_s:.0f} | {format_cpu_shares(hosts, start_s, start_s + most_s)} "
        f"| {describe_hosts(last_hosts, start_s, start_s + most_s)} | {describe_hosts(hosts, start_s, start_s + most_s)} |"
    )


def print_window(hosts: list[Host], traffic_start_s: float, window: str) -> None:
    start_s, end_s = (traffic_start_s + int(second) for second in window.split("-"))
    by_idle_time = sorted(hosts, key=lambda host: -host.get_mean("cpu_idle", start_s, end_s))
    idle_cores = " / ".join(f"{by_idle_time[int(share * (len(hosts) - 1))].get_mean('cpu_idle', start_s, end_s):.1f}" for share in (0, 0.5, 0.9, 1))
    print(
        f"| Seconds {window} | Idle cores {idle_cores} | {format_cpu_shares(hosts, start_s, end_s)} "
        f"| {describe_hosts(by_idle_time[-max(1, len(hosts) // 50) :], start_s, end_s)} | {describe_hosts(hosts, start_s, end_s)} |"
    )


def print_summary(log: str, windows: list[str], hosts: list[Host]) -> None:
    launch_s = int(re.search(r"(\d+) starting \d+ processes", log)[1])
    load_start_s = int(re.search(r"(\d+) loading ", log)[1])
    traffic_start_s = datetime.fromisoformat(re.search(r"second 0 of the run is (\S+)", log)[1]).timestamp()
    print(f"| Phase | First / half / 90% / last host, s | {' | '.join(CPU_COLUMNS)} | The last 2% | All hosts |")
    print("|---" * (len(CPU_COLUMNS) + 4) + "|")
    print_phase("Start", hosts, launch_s, lambda host: max(host.ready_times.values()))
    print_phase("Load the rows", hosts, load_start_s, lambda host: host.find_load_end(traffic_start_s))
    print_phase("Compile under traffic", hosts, traffic_start_s, lambda host: host.find_compilation_end(traffic_start_s))
    for window in windows:
        print_window(hosts, traffic_start_s, window)


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    sampled_hosts = [Host(Path(name)) for name in sys.argv[3:]]
    print_summary(Path(sys.argv[1]).read_text(), sys.argv[2].split(","), [host for host in sampled_hosts if host.ready_times])
