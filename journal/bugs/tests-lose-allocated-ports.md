# Test fixtures lost the ports that they had chosen

**Found by** the project's CI: `Cannot listen on 127.0.8.83:40515: Address already in use` at the start of a `StoreCluster`.

**Cause** (by reading; the other owner of the port is unknown). Nine fixtures asked the kernel for a port, released it, and bound
it later. Some used a loopback address of their own, which protects against outgoing connections. It does not protect against a
listener on the wildcard address and port 0, such as each Tomcat of the Spring tests in another job. Two more fixtures, and the gRPC
example, counted upwards in the range from which `pulse up` allocates, without its cursor.

**Fix.** `PortAllocator`, which `pulse up` already used, moved to `core/config`, and the fixtures use it. Its ports lie outside
the kernel's range, and one cursor serves all of a user's processes. The gRPC example and the test control plane of the chart use
ports below that range.

**Test.** `PortAllocatorTest`. The collision itself needs two jobs and a chance of a few in 7,000 per listener.
