# A sidecar's call of a Java endpoint skipped the gateway's checks

**Found** by a model tester. An application passed a client's body on to a `withIdentity()` write, and the body's first line was
taken as the identity. `{"cents": null}` and `?cents=` stored a price of 0.

**Cause.** The sidecar has no codec for the callee, so it sent the bytes as if a typed caller had encoded them. The callee trusts
such bytes: it splits off an identity, and decodes leniently for rolling deploys.

**Fix.** `ProxiedRequest` marks the argument with a reserved prefix. The callee decodes it with the gateway's methods (400), and
refuses it for an endpoint that needs an identity (403). A typed argument with that prefix is refused, so the two forms cannot be
confused. Rejected: strict decoding of every call, which breaks rolling deploys, and an extra endpoint per service, which adds a
hop.

**Test.** `JavaCallTest`

**Cost.** Java services must be upgraded before the sidecars that call them, or those calls fail without effect. Unknown and
missing fields now get 400.
