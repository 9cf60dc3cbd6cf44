# gRPC: a link bypassed the server's authentication

Found by a model tester. A server with `ClientAuth.REQUIRE` refused 10 of 10 writes of a caller without a certificate, but served 10 of 10 reads over
a plaintext link.

**Cause.** Every cacheable method became an endpoint, whatever the server's credentials were.

**Fix.** Such a server adds no endpoint, so its callers fall back to their own channels. That also holds for Spring Boot's `client-auth`, for unknown
credentials and for transport filters. `grpc.trust_cluster_certificates` restores the cache, and only if links require TLS.

An interceptor that checks an optional certificate or an address had the same hole: it saw empty attributes, even on the server's own port. Reading
them now ends the shared run, and the call is repeated with its transport.

**Rejected.**
- Serving the methods that `grpc.cacheable` lists when links have TLS. Every user of a sidecar must list methods, so the list states nothing about
  authentication, and the server may trust another authority than the cluster.
- Returning empty attributes and discarding the response. The interceptor would first log or count a failed login.
- Remembering that a method has read its attributes. One unusual request would turn its cache off for everyone.

**Test.** `BuilderOptionsTest` and `SpringGrpcTest.keepsCheckOfClientCertificate`.

**Cost.** Such a server has no hits by default, and each cacheable call first takes a round trip on the link. A call that reads its attributes starts up to three times.
