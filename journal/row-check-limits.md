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

## These had a fix on paper

| Case | Outcome |
|---|---|
| An update function drops an untyped member | [Built](bugs/update-function-drops-member.md) |
| A Spring or gRPC application does | [Built](bugs/untyped-write-without-build.md). A Spring application reaches the store only through gRPC's context |
| A patch's null test is behind an interface or in a generic method | [Built](bugs/record-patch.md#generic-methods-and-interfaces) |
| An untyped member is dropped before the upgrade is finalized | No fix exists. Until then any replica of the previous release may lead, and its log and snapshots have no field for a build. Its clients send none. Refusing every such write until finalization would stop each sidecar application during the upgrade |
| A custom JSON codec moves an element while another takes its path | [Built](bugs/custom-codec-moved-element.md) for an unchanged element of a small row. Testing the codec for every changed element took three round trips for ordinary puts, which was a reported regression |
| A response's custom codec loses a field | Not built. Decoding each response again doubles the codec's cost per miss, and the comparison needs an `equals` that the type may lack. A plain call loses the same field |
