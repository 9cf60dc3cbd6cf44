# Ordinary container and proxy situations

A model tester ran the release in 20 situations from public reports, and 15 failed. This entry covers those of the JVM, keys and headers.

| Situation | Cause | Choice, and what else was considered |
|---|---|---|
| A read-only or `noexec` temporary directory stopped every process | Netty extracts its native libraries there | The build unpacks them into `lib`, and `bin/pulse` prepends that to `LD_LIBRARY_PATH`, which child JVMs inherit. `-Djava.library.path` would hide the system's directories from an application's own JNI code. `/dev/shm` is often `noexec` too. |
| A collector or heap size in `JAVA_TOOL_OPTIONS` stopped the JVM | Two collectors conflict, and `-Xms512m` exceeded our `-Xmx` | Those options count as the user's, like `jvm_options`. Other options are not repeated, because an agent would load twice. A heap limit of any kind now replaces our `-Xmx`, which had silently overridden `-XX:MaxRAMPercentage`. |
| cert-manager's default key was refused | Netty reads only PKCS #8 by itself | Bouncy Castle at run time, which Netty then uses. Wrapping the DER by hand would be plumbing, and the JDK's PEM API is a preview. A SEC 1 key without its public key is still refused; OpenSSL writes it. |
| An HTTP/1.0 health check got 400 | The sidecar forwards HTTP/1.1, which needs `Host` | It adds `Host: localhost`. |
| Headers of ingresses and tracers ended all hits | An unknown header may be a credential, and a trace id makes each key unique | Longer lists. Treating unknown headers as harmless would serve a response after its token has expired. `baggage` stays in the key, because applications read it. |

Still open: the sidecar refuses an outside URL with `|`, `{` or `^`, because `java.net.URI` does. Percent-encoding would change signed URLs, so the repair is to send these requests with Netty's client.
