# Sidecar

The sidecar is an ordinary service instance with two endpoints, whose handlers forward to the application. It has no protocol
code of its own. Only the design below was built; the alternatives were rejected by reasoning.

## Cost of a miss

The target was the latency of two nginx hops. Waking a thread costs tens of microseconds on the test machine
([links.md](links.md)), so a blocking HTTP client, with two hand-offs per request, would have used most of that. The client is
therefore on the main event loop, and the loop resumes the handler's virtual thread itself. Outbound calls complete through a
callback on the loop. A message's encoding is its HTTP text, so a hit sends the cached bytes without parsing them. The
first measurement met the target ([earlier-figures.md](earlier-figures.md#sidecar)), and nothing was tuned. With 1 MiB responses the sidecar
often uses more CPU than the nginx hops; that was not profiled.

## Safety decisions

- **The key is the whole request.** Following `Vary` would give more hits, but one application that forgets it leaks between users.
  `ignored_headers` removes a header from the request as well as from the key, so a mistake there cannot leak.
- **Two endpoints per service, not one per route.** Per-route names would give better metrics, but callers would need the callee's
  routes, and a rolling change of routes would fail calls. The price is that an audit failure or an off switch covers the whole service.
- **A body that ends with the connection is not cached.** A killed application closes its socket just as a finished one does.
- **A response that overtakes one of its own calls is not cached.** It is probably a fallback after the application's timeout.
- **A permitted call without context makes every request in progress uncacheable**, since any of them may have made it.

A test with a truncated response found the one serious bug: a write that the application had received was reported as 503, no
effect, instead of 504.
