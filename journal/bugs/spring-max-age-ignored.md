# Spring: the `max-age` of a nested method or an interceptor set no expiry

Found by a model tester. A time-dependent price stayed a hit after its `max-age`.

**Cause.** Only the headers that the outermost result wrote were examined.

**Fix.** A nested result restricts the enclosing one. A `Cache-Control` that is already on the response is in the key and sets the
expiry.

**Test.** `RenderingTest.expiresResultAtMaxAgeOfOtherCode`, which failed before the fix.

**Cost.** Not measured.
