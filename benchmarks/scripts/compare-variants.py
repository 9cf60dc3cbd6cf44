#!/usr/bin/env python3
"""Alternates variants every 3 s in one warm cluster, and prints each one's latency and CPU time.

Usage: compare-variants.py RATE WARMUP_S ROUND_COUNT VARIANT,... PULSE_BENCH_ARGUMENT...
A variant is settings joined by '+'. A RATE other than 0 replaces the storefront's. The history is not checked.
"""
import collections, ctypes, glob, json, math, os, random, re, shutil, statistics, struct, subprocess, sys, tempfile, threading, time

SLOT_S = int(os.environ.get("SLOT_S", 3))
SWITCHES = ["poll", "nohold", "entry", "inline", "nopin", "budget"]
rate, warmup_s, round_count = map(int, sys.argv[1:4])
variants, arguments = sys.argv[4].split(","), sys.argv[5:]
slots = [variant for _ in range(round_count) for variant in random.sample(variants, len(variants))]
directory = tempfile.mkdtemp()
switch_file = os.open(f"{directory}/switches", os.O_CREAT | os.O_RDWR)
os.write(switch_file, bytes(64))
if rate:
    text = open("benchmarks/workloads/pullwick-steps.yaml").read().split("objectives:")[0] + "objectives: []\n"
    ramp = f"rate: [[0, 20000], [{warmup_s // 2}, {rate * 35}], [{warmup_s - 5}, {rate * 100}], [3600, {rate * 100}]]"
    with open(f"{directory}/rate.yaml", "w") as overlay:
        overlay.write(re.sub(r"rate: .*", ramp, text, count=1))
    arguments = ["benchmarks/workloads/pullwick-peak.yaml", overlay.name] + arguments
# Each process gets a random half of the JVM options in FACTORS, and the next run the other half.
factors = [factor for factor in os.environ.get("FACTORS", "").split("|") if factor]
previous = json.load(open("factors.json")) if factors and os.path.exists("factors.json") else None
signs = {}
for service in re.findall(r"(\w+): {instances", open(arguments[0]).read()):
    for index in range(5 if factors else 0):
        process = f"{service}-{index}"
        signs[process] = [random.Random(service + factor).choice((-1, 1)) * (-1) ** index * (-1 if previous else 1) for factor in factors]
        options = [factor for factor, sign in zip(factors, signs[process]) if sign > 0]
        os.environ[f"PULSE_OPTIONS_{service}_{index}"] = " ".join(["-XX:+UnlockDiagnosticVMOptions"] + options)
bench = subprocess.Popen(
    [os.environ.get("PULSE", "bin/pulse"), "bench", *arguments, f"--warmup={warmup_s}", f"--duration={warmup_s + SLOT_S * len(slots)}",
     f"--state-dir={directory}/state", f"--jvm-option=-Dpulse.experiments={directory}/switches"],
    stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
origin_s, lines = float("inf"), []


def read_progress():
    global origin_s
    for line in bench.stdout:
        lines.append(line)
        if match := re.match(r" *(\d+) s ", line):
            origin_s = min(origin_s, time.time() - int(match[1]) - 0.3)
        if "checking the history" in line:
            bench.kill()


def read_threads():
    threads = {}
    for pid, process in processes.items():
        for path in glob.glob(f"/proc/{pid}/task/*"):
            try:
                name = re.sub(r"[-#]?\d*\n|pulse-| Thread|pilerThre", "", open(path + "/comm").read())
                threads[int(path.split("/")[-1])] = (process, name, *map(int, open(path + "/schedstat").read().split()))
            except OSError:
                pass
    return threads


def set_policy(tid, policy, slice_ns):
    ctypes.CDLL(None).syscall(314, tid, struct.pack("IIQiIQQQ", 48, policy, 0, 0, 0, slice_ns, 0, 0), 0)


def apply_variant(variant):
    settings = {name: int(value or 1) for name, value in re.findall(r"([a-z]+)(\d*)", variant)}
    os.pwrite(switch_file, b"".join(struct.pack(">i", 1000 * settings.get(name, 0)) for name in SWITCHES), 0)
    group_size = settings.get("pin", len(server_cpus))
    groups = [[0, server_cpus[index:index + group_size]] for index in range(0, len(server_cpus), group_size)]
    for load, tid, name in loads:
        policy, slice_ns, cpus = os.SCHED_OTHER, 0, server_cpus
        if name in ("main", "http"):
            group = min(groups)
            group[0] += load
            policy, slice_ns, cpus = os.SCHED_BATCH if "batch" in settings else policy, 1000 * settings.get("slice", 0), group[1]
        elif name in ("C1 Com", "C2 Com") and "jitidle" in settings:
            policy = os.SCHED_IDLE
        elif name in ("C1 Com", "C2 Com", "G1 Conc", "G1 Refine") and "jitslice" in settings:
            policy, slice_ns = os.SCHED_BATCH, 30_000_000
        elif name in ("GC", "VM") and "gcslice" in settings:
            slice_ns = 100_000
        if name not in ("main", "http") and applied.get(tid, (os.SCHED_OTHER, 0, server_cpus)) != (policy, slice_ns, cpus) and os.path.exists(f"/proc/{tid}"):
            applied[tid] = (policy, slice_ns, cpus)
            set_policy(tid, policy, slice_ns)
            os.sched_setaffinity(tid, cpus)


def wait_until(time_s):
    while time.time() < origin_s + time_s:
        if bench.poll() is not None:
            sys.exit("".join(lines[-10:]))
        time.sleep(0.02)


def read_cpu_ticks():
    rows = [line.split() for line in open("/proc/stat") if re.match(r"cpu\d", line)]
    return [sum(int(rows[cpu][column]) for cpu in server_cpus) for column in range(1, 9)]


reader = threading.Thread(target=read_progress)
reader.start()
wait_until(warmup_s - 4)
processes, applied = {bench.pid: "generator"}, {}
for pid in subprocess.check_output(["pgrep", "-P", str(bench.pid)], text=True).split():
    processes[int(pid)] = open(f"/proc/{pid}/cmdline").read().split("\0")[-2]
    server_cpus = sorted(os.sched_getaffinity(int(pid)))
first = read_threads()
wait_until(warmup_s - 1)
start, start_ticks, start_s = read_threads(), read_cpu_ticks(), time.time()
loads = sorted(((row[2] - first[tid][2], tid, row[1]) for tid, row in start.items() if tid in first and row[0] != "generator"), reverse=True)
for index, variant in enumerate(slots):
    wait_until(warmup_s + SLOT_S * index)
    apply_variant(variant)
wait_until(warmup_s + SLOT_S * len(slots) - 2)
end, ticks, elapsed_ns = read_threads(), [b - a for a, b in zip(start_ticks, read_cpu_ticks())], (time.time() - start_s) * 1e9
reader.join()
timeline = json.load(open(f"{directory}/state/report.json"))["timeline"]
shutil.rmtree(directory, ignore_errors=True)

by_name, by_thread = collections.defaultdict(lambda: [0, 0, 0]), []
for tid, row in end.items():
    delta = [(b - a) / elapsed_ns for a, b in zip(start.get(tid, [0] * 5)[2:], row[2:])]
    key = (re.match("gateway|store-|generator|", row[0])[0][:3] + " " + row[1]).strip() if row[1] == "main" or row[0] == "generator" else row[1]
    by_name[key] = [a + b for a, b in zip(by_name[key], delta)]
    by_thread.append((f"{row[0]} {row[1]}", delta))
for rows, count in ((by_name.items(), 13), ([row for row in by_thread if not re.search("Com|generator", row[0])], 9)):
    print("cores/waiting/k switches:", ", ".join(f"{name} {a:.2f}/{b:.2f}/{c * 1e6:.0f}" for name, (a, b, c) in sorted(rows, key=lambda row: -row[1][0])[:count]))
print("user nice system idle iowait irq softirq steal:", *(round(100 * value / sum(ticks)) for value in ticks))
print("variant: read p50, p99 (quartiles), write p50, p99, us/request, writes/request, pause, send delay, errors %")
for variant in variants:
    seconds = [timeline[warmup_s + SLOT_S * index + offset] for index, name in enumerate(slots) if name == variant for offset in range(SLOT_S // 2, SLOT_S)]
    get_median = lambda field: f"{statistics.median(second[field] for second in seconds):.3g}"
    quartiles = "/".join(f"{value:.0f}" for value in statistics.quantiles([second["read_p99_ms"] for second in seconds]))
    print(variant, get_median("read_p50_ms"), quartiles,
          *map(get_median, ["write_p50_ms", "write_p99_ms", "server_cpu_us_per_request", "socket_writes_per_request", "max_collector_pause_ms", "send_delay_p99_ms"]),
          f"{100 * statistics.mean(second['error_share'] for second in seconds):.2g}")

cpu_ns = collections.Counter()
for tid, row in end.items():
    if row[0] in signs and row[1] in ("main", "http"):
        cpu_ns[row[0]] += row[2] - start.get(tid, [0] * 5)[2]
if previous:
    os.remove("factors.json")
    residuals = {process: math.log(value / previous[process]) for process, value in cpu_ns.items() if value > 0.03 * elapsed_ns}
    effects = [0] * (len(factors) + 1)
    for index in list(range(len(effects))) * 50:
        step = statistics.mean(value * (signs[process] + [1])[index] for process, value in residuals.items())
        effects[index] += step
        residuals = {process: value - step * (signs[process] + [1])[index] for process, value in residuals.items()}
    print(f"loop CPU in %, standard error {100 * statistics.stdev(residuals.values()) / (len(residuals) - len(effects)) ** 0.5:.1f}:",
          ", ".join(f"{factor[:30]} {100 * effect:+.1f}" for factor, effect in zip(factors, effects)))
elif factors:
    json.dump(cpu_ns, open("factors.json", "w"))
