# Other spellings of a listed path kept their caching headers

**Found** by a model tester. `/search/1%2F2` matched `/search/**`, but its `s-maxage` reached a cache in front, which served it
stale and to other users.

**Cause.** One predicate answered two questions. Caching needs every application to take the target for a listed path. `no-store`
is needed as soon as any application may.

**Fix.** `PathPatterns.mayMatchTarget` answers the second on a normal form without escapes, letter case, parameters, dot segments
and empty segments. That also covers `/Search/x`, `/%73earch/x` and responses to writes. Giving `no-store` to every ambiguous path
was rejected, because `/.well-known/` would lose its headers.

**Test.** `RequestChecksTest.everySpellingOfAListedPathGetsNoStore`

**Cost.** One normalization per unlisted request; not measured.
