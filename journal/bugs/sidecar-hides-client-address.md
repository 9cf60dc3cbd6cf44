# Sidecar: every client was 127.0.0.1, and could claim any address

Found by a model reader of the code. An entry sidecar connects to its application on loopback, and passed its client's headers on unchanged. So a rule
for local clients admitted everyone. An application that trusts a loopback proxy, as Rails and uvicorn do by default, believed any `X-Forwarded-For`.

**Fix.** `ForwardingHeaders` adds the peer to `X-Forwarded-For` and `Forwarded`, for HTTP and gRPC. It first removes the forwarding headers of a peer that
`sidecar.trusted_proxies` does not list. The result is in the cache key like every other header.

| Question | Options | Choice |
|---|---|---|
| Is the address in the key? | Omitting the headers on listed paths keeps all hits, but those requests then look local. A constant fails closed for an allowlist, and open for a deny list. | In the key by default, since only that is never wrong. `ignored_headers: [X-Forwarded-For]`, which the guide already recommended, selects the constant, and only for cacheable requests. |
| Which constant? | Frameworks that validate addresses skip `unknown` and fall back to loopback. `0.0.0.0` is an internal call in the Spring starter. | 192.0.0.8, the dummy address of RFC 7600 |
| What replaces an untrusted claim? | The peer alone would give all clients of an unlisted load balancer its internal address. The constant alone would let a denied client hide by sending any claim. | Both, with the peer last. An application that skips internal proxies from the right gets a public peer, or else the constant. |
| Always add `Forwarded`? | Spring ignores `X-Forwarded-Proto` beside it, which would break the redirects behind a trusted balancer. | Not if a trusted proxy uses only the other headers |

The statements about other frameworks come from the model's knowledge of them, and were not run.

A model tester found that an application which relays its headers passed the new `Forwarded` on, and so split its callee's cache: 20 runs for 20 clients.
Ignoring `X-Forwarded-For` now ignores both.

**Test.** `ForwardingHeadersTest`, and `TransparencyTest.replacesForwardedAddressAtEntrySidecar` of gRPC.

**Cost.** Clients with different addresses share no entry until the address is ignored. A load balancer must be listed. The sidecar's CPU time for
a hit of one client was 20.5 to 28.5 µs before and 20.5 to 25.3 µs after, in six alternated samples of 40,000 requests each on a heavily loaded machine. The later build had other changes too.

**Still true.** The connection itself comes from loopback, as behind any local reverse proxy, so the application must take addresses from the headers.
