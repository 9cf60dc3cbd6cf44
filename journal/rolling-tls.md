# Turning TLS on by rolling restarts

A process with TLS talked to none without, and a replica rejoins only when it reaches both peers. So the first replica that restarted with
TLS never became ready, and the second stopped its shard.

| Option | Result |
|---|---|
| Try TLS, and fall back to plaintext | Two passes, but anyone on the path could force the fallback, and no step would prove that TLS works before plaintext ends. Not built. |
| Second ports for TLS | Changes every address in the file, and a replica's Raft address is part of its identity. Not built. |
| Three modes, `allow`, `prefer` and `require`, with both protocols on one port | Chosen. Each connection has one outcome, and the default stays strict. |

Netty's `OptionalSslHandler` does not fit, because both sides of a link write their handshake at once: the server's would leave in plaintext before the
client's first byte. `TlsDetector` delays the activation of such a channel. That in turn left probes, which only listened, without an answer, so they now send one byte.

In the two intermediate modes, an HTTPS client that half-closes its connection loses the response, because the handler for that is installed at accept.
