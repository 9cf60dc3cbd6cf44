# Writes stayed on a dead connection

- **Found by:** a model tester.
- **Symptom:** A backend behind a TCP balancer fell silent, and all 37 writes in 41 s timed out.
- **Cause:** The sidecar answers its application's keepalive, sent none itself, and always took its first connection.
- **Fix:** A connection that has received nothing for 2 s after a call gets no further call. PINGs were rejected, because gRPC servers close a connection that sends one more often than every five minutes.
- **Test:** `Http2ProxyTest.leavesAConnectionThatHasFallenSilent`
- **Cost:** A call that takes over 2 s on an otherwise idle connection makes the next call connect again.
