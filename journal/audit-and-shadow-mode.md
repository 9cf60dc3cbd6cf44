# Live audit and shadow mode

## Blaming the right endpoint

A stale hit at the gateway usually has its cause several levels down. Comparing only where the hit was sampled would switch off
the gateway's endpoint and leave the faulty result cached for every other caller. So an audit request is uncached at every depth,
and each instance on the way compares its handler's output with its own result. The first to find a difference answers "untracked
input", and no level above compares such an answer.

## False alarms

Writes cannot cause one, by the invariant itself. Two other causes turned up while reasoning through the code:

- A handler that turns a timeout into a fallback value gives other bytes legitimately. Its outcome was marked with the *first*
  reason for not saving it, and in an uncached run that is always "not requested", which hid the error. Errors now take precedence.
  The test for this still failed: a failed uncached run reported "disabled". The status now decides, not only the reason.
- An instance whose wall clock is ahead has passed an `expireAt` instant that the auditing instance has not.

## Cost

An audited hit costs a whole uncached call tree. At a rate r the cluster pays about r times its uncached CPU, which for the
storefront is about 10 r of its cached CPU. The default of 0.001 is therefore estimated at 1%, and the cap of two audits a second
per instance lowers that at high load.

## Three designs for shadow mode

| Design | Problem |
|---|---|
| Serve an uncached run and execute the cached path in the background | A shadowed callee answers unsaved, so its callers have nothing to compare. Fixing that needs a new request kind, and runs double at every level. |
| Cache nothing; remember a digest of each run's inputs and output | A PostgreSQL dependency has no value to digest, so every write would be a false alarm. It also exercises no barrier. |
| Save and track as usual, with an expiry that has already passed | Chosen. |

The third needs no protocol change. Expiries already propagate upward, so no caller can serve anything derived from a shadowed
result, while grants, leases and barriers behave as they will in production. Only the monotonic half of the expiry is in the
past, so a real `expireAt` stays visible to the comparison.
