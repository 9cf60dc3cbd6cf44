"""An open-loop HTTP client that records every request and response."""

import asyncio
import collections
import itertools
import json
import os
import random
import ssl
import time
from urllib.parse import urlsplit

from history import LOST, NOT_SENT, Operation

# Even keys are written by `increment`, and odd keys by batches that also count each write id.
HOT_KEYS, WARM_KEYS, FAN_OUT_KEYS, COLD_KEYS = range(0, 6), range(6, 22), range(22, 24), range(24, 64)
ALL_KEYS = range(COLD_KEYS.stop)
NEW_ROW_KEY = ALL_KEYS.stop  # It has apply counts, with a slow initial value function, but no counter.

# A surge stream runs only while SURGE_FILE exists, and is not throttled.
Stream = collections.namedtuple("Stream", "method endpoints keys id_count requests_per_s is_surge", defaults=[False])
STREAMS = [
    Stream("GET", ["get_value", "get_row", "get_near_bucket", "get_far_bucket", "get_sum_bucket", "get_diamond"],
           HOT_KEYS, 1, 1600),
    Stream("GET", ["get_value", "get_row", "get_near_bucket", "get_far_bucket", "get_diamond"], WARM_KEYS, 1, 1400),
    Stream("GET", ["count_rows"], WARM_KEYS[1::2], 1, 200),
    Stream("GET", ["get_expiry", "get_nonce"], FAN_OUT_KEYS, 1, 400),
    Stream("GET", ["get_page", "get_page_bucket", "get_diamond"], FAN_OUT_KEYS, 2000, 4400),
    Stream("POST", ["increment"], HOT_KEYS[0::2], 0, 60),
    Stream("POST", ["commit_batch"] * 30 + ["reject_batch", "throw_after_batch"], HOT_KEYS[1::2], 0, 60),
    Stream("POST", ["increment"], WARM_KEYS[0::2], 0, 12),
    Stream("POST", ["commit_batch"], WARM_KEYS[1::2], 0, 12),
    Stream("POST", ["increment"], FAN_OUT_KEYS[0::2], 0, 0.4),
    Stream("POST", ["commit_batch"], FAN_OUT_KEYS[1::2], 0, 0.2),
    # About half of these keys change during a long pause. The results of the others are suspended and resume.
    Stream("GET", ["get_value", "get_row", "get_far_bucket", "get_diamond"], COLD_KEYS, 1, 600),
    Stream("POST", ["increment"], COLD_KEYS[0::2], 0, 1.5),
    Stream("POST", ["commit_batch"], COLD_KEYS[1::2], 0, 1.5),
    # These two keep writes in flight at the instant of every fault.
    Stream("POST", ["increment"], [0], 0, 150),
    Stream("POST", ["commit_batch"], [1], 0, 150),
    Stream("POST", ["create_row"], [NEW_ROW_KEY], 0, 20),
    Stream("GET", ["count_rows"], [3], 1, 4),  # It becomes a large scan within a minute.
    Stream("POST", ["expect_batch"], HOT_KEYS[1::2], 0, 60),
    Stream("GET", ["get_expensive"], WARM_KEYS, 10**9, 3000, is_surge=True),
    Stream("POST", ["expensive_batch", "expect_batch"], WARM_KEYS[1::2], 0, 1000, is_surge=True),
]
# It gives each counters instance more store entries than the 4,096 from which leases lapse in a failover (R9).
LARGE_CACHE_STREAM = Stream("GET", ["get_wide"], COLD_KEYS[:4], 800, 600)
# The ids make most of these miss at the gateway, and coalesce with reads of other ranks in their first call.
RANKED_STREAM = Stream("GET", ["get_low_value", "get_high_value", "get_critical_value"], HOT_KEYS, 100, 600)
# Files in the control directory. A worker also sends nothing while a file has the id of its gateway as its name.
STOP_FILE, SURGE_FILE = "stop", "surge"
# Stalled calls of one endpoint and key are throttled, so that other calls keep their rates.
MAX_UNTHROTTLED_CALLS = 3
THROTTLED_INTERVAL_S = 0.5
RESPONSE_TIMEOUT_S = 20
# A gateway closes a connection after 75 idle seconds, and a request can cross that close in any HTTP/1.1 server.
MAX_IDLE_S = 74


def create_tls_context(tls_directory, certificate_directory):
    context = ssl.create_default_context(cafile=tls_directory / "authority.pem")
    if certificate_directory:
        context.load_cert_chain(certificate_directory / "certificate.pem", certificate_directory / "private-key.pem")
    return context


async def read_body(reader, headers):
    if "content-length" in headers:
        return await reader.readexactly(int(headers["content-length"]))
    body = b""
    while chunk := (await reader.readexactly(int(await reader.readuntil(b"\r\n"), 16) + 2))[:-2]:
        body += chunk
    return body


class Client:
    """Sends each request once, to one gateway."""

    def __init__(self, gateway, tls_directory):
        self.gateway_id = gateway["id"]
        self.url = urlsplit(gateway["http_url"])
        self.tls_context = tls_directory and create_tls_context(tls_directory, tls_directory)
        self.idle_connections = collections.deque()

    async def acquire_connection(self):
        while self.idle_connections:
            reader, writer, last_use_s = self.idle_connections.pop()
            idle_s = time.monotonic() - last_use_s
            if not reader.at_eof() and not writer.is_closing() and idle_s < MAX_IDLE_S:
                return reader, writer, idle_s
            writer.close()
        return *await asyncio.open_connection(self.url.hostname, self.url.port, ssl=self.tls_context), 0

    async def send_request(self, method, endpoint, key, request_id=0):
        status, values, is_hit, detail, writer, idle_s = NOT_SENT, (), False, "", None, 0
        start_s, start_epoch_s = time.monotonic(), time.time()
        try:
            async with asyncio.timeout(RESPONSE_TIMEOUT_S):
                reader, writer, idle_s = await self.acquire_connection()
                status, start_s, start_epoch_s = LOST, time.monotonic(), time.time()
                writer.write(f"{method} /gateway/{endpoint}?key={key}&id={request_id} HTTP/1.1\r\n"
                             f"Host: {self.url.netloc}\r\nContent-Length: 0\r\n\r\n".encode())
                status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().strip().split("\r\n")
                headers = dict(line.split(": ", 1) for line in lines)
                body = json.loads(await read_body(reader, headers))
            status, is_hit = int(status_line.split()[1]), headers.get("cache-status") == "pulse; hit"
            if status == 200:
                values = tuple(body["values"]) if isinstance(body, dict) else (body,)
            else:
                detail = body.get("detail", str(body))
            if headers.get("connection") != "close":
                self.idle_connections.append((reader, writer, start_s))
                writer = None
        except (OSError, EOFError) as error:
            detail = f"{error!r} on a connection that had been idle for {idle_s:.1f} s"
        if writer:
            writer.close()
        return Operation(self.gateway_id, method == "POST", endpoint, key, request_id,
                         start_s, time.monotonic(), start_epoch_s, status, values, is_hit, detail)


def scale_streams(streams, load_factor):
    """Surges keep their rates, because they must exceed the capacity."""
    return [stream if stream.is_surge else stream._replace(requests_per_s=stream.requests_per_s * load_factor)
            for stream in streams]


def generate_load(gateway, tls_directory, streams, worker_index, worker_count, control_directory):
    """Sends 1/worker_count of each stream until STOP_FILE exists, and returns the operations."""
    client = Client(gateway, tls_directory)
    write_ids = itertools.count(worker_index, worker_count)
    pending_counts, last_start_s, operations = collections.Counter(), {}, []
    control_files = set()

    async def record_call(method, call, request_id):
        operations.append(await client.send_request(method, *call, request_id))
        pending_counts[call] -= 1

    async def run_stream(stream, tasks):
        due_s = time.monotonic()
        while True:
            # Arrivals that are over 0.1 s late are dropped, so a slow machine gets a lower rate.
            due_s = max(due_s, time.monotonic() - 0.1) + random.expovariate(stream.requests_per_s / worker_count)
            if due_s > time.monotonic():
                await asyncio.sleep(due_s - time.monotonic())
            if gateway["id"] in control_files or (stream.is_surge and SURGE_FILE not in control_files):
                await asyncio.sleep(0.1)
                continue
            call = random.choice(stream.endpoints), random.choice(stream.keys)
            limit = MAX_UNTHROTTLED_CALLS * (10 if stream.id_count > 1 else 1)
            if stream.is_surge or pending_counts[call] < limit or due_s - last_start_s[call] > THROTTLED_INTERVAL_S:
                pending_counts[call] += 1
                last_start_s[call] = due_s
                request_id = random.randrange(stream.id_count) if stream.id_count else next(write_ids)
                tasks.create_task(record_call(stream.method, call, request_id))

    async def run_streams():
        nonlocal control_files
        async with asyncio.TaskGroup() as tasks:
            generators = [tasks.create_task(run_stream(stream, tasks)) for stream in streams]
            while STOP_FILE not in (control_files := set(os.listdir(control_directory))):
                await asyncio.sleep(0.1)
            for generator in generators:
                generator.cancel()

    asyncio.run(run_streams())
    return operations


def read_final_state(gateway, tls_directory, operations):
    """Reads every counter, and the apply count of every batch in operations. Stops after failures."""
    client = Client(gateway, tls_directory)
    calls = iter([("get_row", key) for key in ALL_KEYS]
                 + [("get_apply_count", write.key, write.id) for write in operations
                    if write.is_write and write.endpoint != "increment"])

    async def read_calls():
        reads = []
        for call in calls:
            reads.append(await client.send_request("GET", *call))
            if reads[-1].status != 200:
                break
        return reads

    async def read_concurrently():
        return sum(await asyncio.gather(*(read_calls() for _ in range(8))), [])

    return asyncio.run(read_concurrently())
