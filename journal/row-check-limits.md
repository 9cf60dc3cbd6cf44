# Limits of the row checks

Each open case of row evolution was compared with a *twin*: a correct program that gives the store and the client the same bytes. If a twin exists and is ordinary, a check must pass both or refuse both.
These are arguments. Nothing was built for them, except where an entry is linked.

## No check can tell these from their twin

| Case | Twin |
|---|---|
| Another unit or meaning, or new binary content, with the same version | The same build writes another value |
| A binary codec is rolled back, or replaces an unstamped row | The codec drops padding, or compresses differently. [Two checks](bugs/binary-codec-erases-fields.md) refused such rows for good |
| Another service, an old worker behind the same sidecar, or the same build with other settings omits an untyped member | It removes a map entry. Ordering the builds of different services would refuse every such removal by the service that was deployed less recently |
| The older code first runs after the newer | The newer code is deployed after the older, and removes the member on purpose. A rebuild of an old commit also has the later file times |
| A delete, and later a put of a changed value under another key; or a move in two runs | A checkout deletes the cart and puts an order. Between two runs, the value passes through the client |
| A nested object is replaced by another of its type | Its fields are changed. [A heuristic](bugs/replaced-object-inherits-field.md) was undone |
| A field is absent from an older value, or renamed without an alias | A field was added, and another removed. [Two checks](bugs/renamed-field.md) made rows unreadable |
| A custom codec loses a field that `equals` ignores | The field is derived, such as a cached hash |
| A handler treats an empty component as "clear", or computes its fallback | The request is no patch |

## These have a fix that was not built

| Case | Fix | Obstacle |
|---|---|---|
| An update function drops an untyped member | Give the replicas a build | It has no order with the services' builds, and an update carries none of its caller |
| A Spring or gRPC application does | Hash its classes, as for an instance that `pulse` starts | Its classes are not known at its start |
| The same before the upgrade is finalized | None in the old format | The previous release has no place for a build |
| A custom JSON codec moves an element while another takes its path | Test the codec for every changed element | [Three round trips](bugs/custom-codec-moved-element.md) for ordinary puts, which was a reported regression |
| A patch's null test is behind an interface or in a generic method | Follow values through untyped parameters | The scan has no full model of the operand stack, and its false refusals stop an application's start |
| A response's custom codec loses a field | Decode each response again | It doubles the codec's cost per miss. A plain call loses the same field |
