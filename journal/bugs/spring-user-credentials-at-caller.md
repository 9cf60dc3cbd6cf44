# Spring: callers cached responses to a user's credentials

Found by a model tester. Revoked passwords and tokens kept working: in Basic authentication, in a custom header, from a scoped
value, and through a middle service.

**Cause.** Credentials counted as the service's unless their literal text was among the caller's inputs, and one mark covered all
headers.

**Fix.** The callee records which headers and parameters its filters read. Each such header must be ordinary, listed in
`pulse.cacheable-headers`, or marked by the caller because its value is in that service's configuration. A better text search was
rejected, since any hash or token exchange defeats it. The mark has a new header name, so that an earlier callee does not apply it
to all headers.

**Test.** `CallerCacheTest.checksUserCredentialsOnEveryCall`, which failed before the fix.

**Cost.** A tenant header that a filter reads, and a service token that is obtained at run time, hit at callers only once they are
listed.
