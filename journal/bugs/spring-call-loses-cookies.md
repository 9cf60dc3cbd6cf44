# Spring: a call by name lacked the cookies that its client keeps

- **Found by:** a model tester.
- **Symptom:** After a login call, the next call by name had no session cookie, although the same application sent it without the cache.
- **Cause:** A link replaces the HTTP client, and with it the client's cookie store. Apache's keeps cookies by default, and the JDK's with `spring.http.clients.cookie-handling`.
- **Fix:** `CookieJar` uses the JDK client's own handler, and a `CookieManager` in place of Apache's store. The jar is in no key. So a call that sends or receives a cookie makes its run uncacheable, and a
  new cookie drops the results of earlier calls without one before the call that received it returns.
- **Rejected:** Plain HTTP for these clients. Apache's is selected whenever it is on the class path, so such applications would lose all hits, and their service names would have to resolve.
- **Tests:** `TransparencyTest.sendsCookiesThatTheClientKeeps` and `dropsResultOfCallWithoutCookie`, with the JDK's client; both fail without the fix. They also passed once with Apache's, as did a check of
  `cookie-handling=disable`. Apache is not on the tests' class path, because Spring Boot would then select it for every test.
- **Cost:** Once a service has set a cookie, results that call it through such a client are not cached. As without the cache, all users of that client share the cookie.

## Jetty, and requests with cookies of their own

- **Symptom:** Jetty's client keeps cookies by default too, and they were lost. A model tester then showed that the jar added its cookies to a request that had its own `Cookie` header. Apache adds none,
  so a user with an expired session got the account of the last user who had logged in.
- **Fix:** Jetty's client gets a jar unless its store is the empty one. Each jar has its client's rule for such a request: the JDK prepends its cookies, Jetty appends them, and Apache omits them.
- **Tried:** One jar for each builder. That passed with `RestClient`, but lost Jetty's cookies with `WebClient`, whose builders share one client. The jar now belongs to the client.
- **Sibling:** By the tester's reading, a second login could return while the first one was still dropping the results without a cookie. It now waits. That race was not reproduced, and has no test.
- **Tests:** `CookieJarTest` has the three rules, and `TransparencyTest.sendsCookiesThatTheClientKeeps` compares the JDK's with a service without the cache. That test passed once with Jetty on the class path.
  The build has no test of how Apache's and Jetty's clients are recognized, since Spring Boot would select them for every test.
