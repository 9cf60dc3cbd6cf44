# Spring: a cacheable method's response got headers that it never wrote

Found by a model tester. Behind a filter that lengthens the body, a response of 13,903 bytes arrived as 13,894 bytes of invalid JSON, with status 200.
And `ShallowEtagHeaderFilter` sent no `ETag` and never answered 304.

**Cause.** The starter added a `Content-Length` to every body above the buffer's size, to save the chunking, and Tomcat discarded what followed that length. It also added
`Cache-Control: no-store` to every response, which that filter skips.

**Fix.** A hit repeats a length only if the converter wrote one. `no-store` only replaces the application's own caching headers.

**Rejected.** Always sending `no-cache`, which the filter accepts. Spring Security adds its `no-store` only to a response without the header, so private pages would have become storable.

**Test.** `TransparencyTest.sendsSameResponseOnMissesAndHits` and `answersConditionalRequest`, in the Spring starter.

**Cost.** Large JSON responses are chunked, as they are without the cache. A CDN applies its own default to a response without caching headers, as it does without the cache.
