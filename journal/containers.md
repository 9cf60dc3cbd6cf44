# Ordinary container and proxy situations

A model tester ran the release in 20 situations from public reports, and 15 failed. This entry covers those of the JVM, keys and headers.

| Situation | Cause | Choice, and what else was considered |
|---|---|---|
| A read-only or `noexec` temporary directory stopped every process | Netty extracts its native libraries there | The build unpacks them into `lib`, and `bin/pulse` prepends that to `LD_LIBRARY_PATH`, which child JVMs inherit. `-Djava.library.path` would hide the system's directories from an application's own JNI code. `/dev/shm` is often `noexec` too. |
| A collector or heap size in `JAVA_TOOL_OPTIONS` stopped the JVM | Two collectors conflict, and `-Xms512m` exceeded our `-Xmx` | Those options count as the user's, like `jvm_options`. Other options are not repeated, because an agent would load twice. A heap limit of any kind now replaces our `-Xmx`, which had silently overridden `-XX:MaxRAMPercentage`. |
| cert-manager's default key was refused | Netty reads only PKCS #8 by itself | Bouncy Castle at run time, which Netty then uses. Wrapping the DER in our own code would be plumbing, and the JDK's PEM API is a preview. A SEC 1 key without its public key is still refused; OpenSSL writes it. |
| An HTTP/1.0 health check got 400 | The sidecar forwards HTTP/1.1, which needs `Host` | It adds `Host: localhost`. |
| Headers of ingresses and tracers ended all hits | An unknown header may be a credential, and a trace id makes each key unique | Longer lists. Treating unknown headers as harmless would serve a response after its token has expired. `baggage` stays in the key, because applications read it. |

## Drains, names and outside URLs

Only the chosen options were built. The others were rejected by reasoning.

| Situation | Choice, and what else was considered |
|---|---|
| A balancer needed 3 s to remove a gateway, which served for 1 s | The gateway serves until it has had no request for 1 s, for at most 5 s. A fixed 5 s would slow every `pulse down`. Listening on during the `Connection: close` phase would cost a handshake per request. A longer limit does not fit the drain's 25 s, so slow balancers and sparse traffic still need the chart's `preStop`. |
| A sidecar and its application got SIGTERM together, and the application's last write was refused | If the application has closed its listener, the sidecar waits until it has not used the proxy for 5 s, for at most 20 s. Watching the application's process would be exact, but another container cannot see it. An application that still listens looks like a restart of the sidecar alone, which must not wait. |
| The name server denied a listed host | Connections use the previous address for a minute. That address is kept apart from the last answers, which are evidence of a deployment's identity. |
| An outside URL had a vertical bar, `{` or `^` | `java.net.URI` refuses those, and percent-encoding would change signed URLs. The sidecar now uses the product's `ConnectionPool` on Netty, with the JVM's resolver and trust store. Unlike the JDK's client, it ignores `https.proxyHost`. |

`SystemResolver` now uses Netty's DNS client instead of its own binding of `getaddrinfo`. Netty reports only the last query of a lookup, so an observer of all queries still tells a missing name from a
failure in one search domain. The cost is that other sources of `nsswitch.conf` no longer apply.
