"""Clients that write and read through the Services of the example, and check every response."""

import contextlib
import http.client
import itertools
import random
import time
from collections import defaultdict
from threading import Event, Thread

from pod_runner import PodRunner

# How much later than the API server the simulated balancer learns of a change.
BALANCER_DELAY_S = 2


class CheckedLoad:
    """Each row has one writer. A read must return its last acknowledged value, or one whose write failed."""

    def __init__(self, runner: PodRunner) -> None:
        self.runner = runner
        self.addresses: dict[str, list[str]] = {}
        self.acknowledged_values: dict[tuple[str, str], int] = {}
        self.doubtful_values: dict[tuple[str, str], set[int]] = defaultdict(set)
        self.successes: list[float] = []
        self.failures: list[str] = []
        self.violations: list[str] = []
        self.stop_event = Event()
        self.addresses = self.fetch_addresses()
        Thread(target=self.follow_endpoints, daemon=True).start()
        self.clients = [Thread(target=self.run_client, args=(application, index), daemon=True)
                        for index, application in enumerate(["java", "java", "node", "node"])]
        for client in self.clients:
            client.start()

    def stop_clients(self) -> None:
        self.stop_event.set()
        for client in self.clients:
            client.join()

    def fetch_addresses(self) -> dict[str, list[str]]:
        addresses = defaultdict(list)
        for item in self.runner.control_plane.send_request("GET", "/apis/discovery.k8s.io/v1/namespaces/default/endpointslices")["items"]:
            addresses[item["metadata"]["labels"]["kubernetes.io/service-name"]] += [
                endpoint["addresses"][0] for endpoint in item["endpoints"] or [] if endpoint["conditions"]["ready"]]
        return addresses

    def follow_endpoints(self) -> None:
        while True:
            addresses = self.addresses
            with contextlib.suppress(OSError, http.client.HTTPException):
                addresses = self.fetch_addresses()
            time.sleep(BALANCER_DELAY_S)
            self.addresses = addresses

    def send_request(self, service: str, method: str, path: str, body: str | None = None) -> tuple[int, str]:
        """Returns status 0 if there was no response. Never repeats a request."""
        start_s, address = time.monotonic(), random.choice(self.addresses[f"shop-{service}"] or [None])
        try:
            status, text, _ = self.runner.send_request(address, 8080, method, path, body) if address else (0, "no ready endpoint", "")
        except (OSError, http.client.HTTPException) as error:
            status, text = 0, repr(error)
        if 200 <= status < 300:
            self.successes.append(time.monotonic() - start_s)
        else:
            self.failures.append(f"{time.strftime('%T')} {method} {path} at {address}: {status} {text}")
        return status, text

    def write_row(self, application: str, key: str, cents: int) -> None:
        self.doubtful_values[application, key].add(cents)
        status, _ = (self.send_request("gateway", "POST", f"/gateway/set_price?sku={key}&cents={cents}") if application == "java"
                     else self.send_request("storefront", "PUT", f"/offers/{key}", str(cents)))
        if 200 <= status < 300:
            self.acknowledged_values[application, key] = cents
            self.doubtful_values[application, key].remove(cents)

    def check_row(self, application: str, key: str) -> bool:
        """Returns whether the read was answered."""
        status, text = (self.send_request("gateway", "GET", f"/gateway/get_total?sku={key}&quantity=1") if application == "java"
                        else self.send_request("catalog", "GET", f"/prices/{key}"))
        expected_values = {self.acknowledged_values[application, key], *self.doubtful_values[application, key]}
        if status == 404 or (status == 200 and text not in map(str, expected_values)):
            self.violations.append(f"{key}: expected one of {expected_values}, read {status} {text}")
        return status in (200, 404)

    def run_client(self, application: str, index: int) -> None:
        for cents in itertools.count(1):
            if self.stop_event.wait(0.1):
                return
            key = f"row-{index}-{cents % 8}"
            self.write_row(application, key, cents)
            if (application, key) in self.acknowledged_values:
                for _ in range(3):
                    self.check_row(application, key)
            if cents % 4 == 0:
                self.write_row(application, f"once-{index}-{cents}", cents)  # No later write hides its loss.
