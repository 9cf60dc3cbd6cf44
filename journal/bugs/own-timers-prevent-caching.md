# The runtime's own timers kept slow runs uncached

- **Found by:** a model tester, by reading.
- **Symptom:** A slow parallel computation was never cached while the gateway received bodies above 64 KiB.
- **Cause:** Any use of `CompletableFuture`'s timer makes a slow run suspect of a fallback. `RequestDecoder` used it for each large body, and `HostResolver` for each connection to a host name.
- **Fix:** Both use the event loop's timer.
- **Test:** `RequestDecoderTest.largeRequestDoesNotPreventCachingOfSlowComputation`
- **Cost:** None. The admin client still uses the JDK's timer, while an instance copies or publishes its cache state.
