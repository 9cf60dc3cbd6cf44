"""Checks that the ports of the tool's own TLS cluster refuse clients without its certificate."""

import re
import socket
import struct

from client import create_tls_context
from cluster import CLUSTER_NAME, create_certificates

TLS_ALERT_RECORD = b"\x15"
NAMES = b"".join(bytes([len(name)]) + name.encode() for name in (CLUSTER_NAME, "promise-check-client"))
LINK_HANDSHAKE = b"PULS" + struct.pack(">BBH", 1, 255, len(NAMES)) + NAMES  # Offers every wire version.
# Per port type: a request, and the prefix of the response that an authenticated client gets.
EXCHANGES = {
    "link": (LINK_HANDSHAKE, b"PULS"),
    "raft": (b"", None),
    "http": (b"GET /gateway/get_row?key=0&id=0 HTTP/1.1\r\nHost: localhost\r\n\r\n", b"HTTP/1.1 200"),
    "admin": (b"GET /cache/awaited-holders HTTP/1.1\r\nHost: localhost\r\n\r\n", b"HTTP/1.1 200"),
}


def send_request(port, tls_context, request):
    """Returns the first response bytes, b"" if the server refuses, or None if it stays silent."""
    with socket.create_connection(("127.0.0.1", port), timeout=5) as connection:
        try:
            with tls_context.wrap_socket(connection, server_hostname="127.0.0.1") if tls_context else connection as stream:
                stream.sendall(request if tls_context else request or LINK_HANDSHAKE)
                return stream.recv(4096)
        except TimeoutError:
            return None
        except OSError:
            return b""


def check_authentication(cluster):
    """Yields a description of each port that answers the wrong client."""
    foreign_directory = cluster.directory / "foreign-tls"
    create_certificates(foreign_directory)
    member_context = create_tls_context(cluster.tls_directory, cluster.tls_directory)
    refused_contexts = {"plaintext": None,
                        "no certificate": create_tls_context(cluster.tls_directory, None),
                        "another authority": create_tls_context(cluster.tls_directory, foreign_directory)}
    config_text = (cluster.state_directory / "cluster.yaml").read_text()
    for port_type, (request, expected_prefix) in EXCHANGES.items():
        ports = [int(port) for port in re.findall(rf"\b{port_type}\W+127\.0\.0\.1:(\d+)", config_text)]
        if not ports:
            yield f"cluster.yaml lists no {port_type} port"
        for port in ports:
            if expected_prefix and not (send_request(port, member_context, request) or b"").startswith(expected_prefix):
                yield f"{port_type} port {port} refused the cluster's certificate"
            for name, context in refused_contexts.items():
                response = send_request(port, context, request)
                if response is None or response and not response.startswith((TLS_ALERT_RECORD, b"HTTP/1.1 403")):
                    yield f"{port_type} port {port} did not refuse a client with {name}: {response}"
