# Identity in the cache key

## Problem

Handlers could not see who was calling. The only way was a user id in the request, which any client could forge, and there was no
way to answer 401 or 403.

## Options

| Option | Why not |
|---|---|
| Every call carries the identity | No result beneath the gateway is shared between users any more. |
| Add it to the key only if the handler read it | The key is needed before the handler runs. HTTP's `Vary` solves that with a second lookup on every hit. |
| The token is a field of the request | One copy of each result per token, and the secret travels with every call. |
| A plain function verifies the token at the gateway | It would run on the event loop, and could not look up a session. |
| **The endpoint declares it, and the authenticator is a read endpoint** | Chosen. |

The authenticator needs no mechanism of its own: deleting a session invalidates it, and the context's clock expires it. The price is
a second lookup per request. A handler without the declaration throws when it asks for the identity or calls an endpoint that needs
it, so a shared result cannot depend on a user by mistake.

## The test kit

The kit runs the real nodes on the simulator's loops. Pure simulated time needs `--add-opens` and handlers that never block, and a
user's test has neither: time would race past the deadline while a handler was still loading classes. So the kit advances time by
5 µs per poll during a call, and not at all between calls. A test takes 10 to 250 ms, start-up included (shared machine, rough).
