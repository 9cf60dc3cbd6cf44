# Spring: any client got the address of an internal call

Found by a model tester. With the header `Pulse-Context: x`, `getRemoteAddr()` was `0.0.0.0`, the address of a call by service name. The client
passed a deny list, and a rule that admits only other services.

**Cause.** `ScopeFilter` wrapped every request that had the header, because it could look up only the tokens of reads.

**Fix.** Only a token that the bridge has issued, for a read or a write in progress, makes a request a service's call. Any other value is an
ordinary header. Three more changes keep that token private:

- The application no longer sees `Pulse-Context` or `Pulse-Service-Headers`, so it cannot echo or relay them.
- A token was the process's prefix and a counter, so one leaked token gave away all later ones. Its second part is now random too.
- A token of this process whose call has ended gets 410.

**Rejected.** Treating an ended token as an ordinary header, as the first draft did. A call that timed out in Tomcat's queue would then run as a
loopback client, which has more rights than `0.0.0.0`. Checking that the connection is local does not help behind a local reverse proxy.

**Test.** `TransparencyTest.grantsAddressOfInternalCallOnlyToServices`, `refusesTokenOfEndedCall` and `sendsSameRequest`, in the Spring starter.

**Cost.** One random UUID for each request that a bridge or a sidecar forwards. A hit has none.
