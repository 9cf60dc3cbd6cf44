# Drains ignored the requests of an application's own server

Found by two model testers.

| Trigger | Effect | Fix |
|---|---|---|
| `server.shutdown(); pulse.close();`, as the gRPC guide shows | About 7 of 10 running writes failed between their two store writes. | `CountingInterceptor` counts the server's calls, and the drain waits for them. |
| `pulse zone drain` with a Spring service | The command said that the zone may be stopped while clients still arrived, and Actuator's readiness stayed up. | `CordonReadiness` refuses traffic, and `ClientRequestFilter` counts the clients' requests. |
| A Spring instance that is not ready gets SIGTERM. | By reading, Spring skipped its drain, because `isRunning` returned the readiness. | It runs from its start to its stop. |

**Cause.** A drain counted only the handlers of endpoints, and these requests reach none.

**Choices.** A stream tracer would count a gRPC call earlier than an interceptor, but ends it at the client's cancellation, while the method may still be writing.
Health checks and metric scrapes are not counted, or an instance would never be idle. During a Spring shutdown, new requests are not counted either: the web
server stops after the drain, so steady traffic would hold the drain until its timeout.

**Test.** gRPC's `DrainTest`, and `TransparencyTest.leavesLoadBalancerAndCountsClientsInZoneDrain` in the Spring starter.

**Cost.** Two counters for each request. An open stream delays `close()` by up to `request_timeout`.

**Still open.** The calls on the port of Spring Boot's gRPC server are not counted, so a zone's drain does not wait for them.
