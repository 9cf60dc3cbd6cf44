# Any local user could use a sidecar's certificate

**Found** by a model tester. With mutual TLS, a process of another user read and wrote the store through `proxy_port` with
`Pulse-Context: none`.

**Cause.** The proxy trusted loopback.

**Fix.** A context token is unguessable, so it authenticates its request. For a request without one, `ProxyUsers` asks the kernel
who owns the client's socket, and admits the sidecar's user and the owner of the application's listener. The kernel reports user 0
for a closed socket and falls back to a listener on the same port, so both are refused. A token file or a client certificate was
rejected, because every application would have to change. The reserved `pulse.*` tables are refused too.

**Test.** `ProxyUsersTest`, `OutboundProxyTest.refusesAReservedTable`

**Cost.** With TLS, two system calls per request without a token; not measured. A job that runs as a third user is refused.
