# The CPU time of a request in lightly loaded JVMs

## Problem

On 45 four-core machines at 36,000 requests/s, the JVMs took 1,745 µs per storefront request, against [a limit of 220](holiday-full-size.md). This entry covers the handlers, the codec, the checks, the JVM's options and
the background threads.
