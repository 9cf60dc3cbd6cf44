# The gateway dropped a request's value for a field with only a getter

**Found by** a model tester. A request class had `private final List<String> items` and `getItems()`, as JAXB and Kotlin generate.
`{"items":["milk"]}` got 200, and the handler stored an empty list.

**Cause.** So that a client can send back what it received, the strict decoder ignores every encoded property without a setter.
That is right for a computed getter, but it also covered fields.

**Fix.** `UnsettableFields`: a value for such a field must be the one that the decoded object has, or the request gets 400 with the
field's name. Computed getters and `@Derived` or `READ_ONLY` fields are ignored as before.

**Rejected.** Refusing the name altogether breaks a client that sends back a constant such as `"kind": "basket"`. Letting Jackson
use the getter as a setter would change how rows of such types decode, and does nothing for a scalar.

**Cost.** A request with such a field is encoded once more. A final field that a constructor computes from others now needs
`@Derived` if clients send outdated values for it. A field whose name is unrelated to its getter's is matched by its type, so it is missed
if a settable property without a field of its own has that type too.

**A second model tester** found that my first version refused every request of a class with a delegating creator, and an empty list
under `@JsonInclude(NON_EMPTY)`, and that it missed `getItems()` over `itemList`. All three are cases of the test.

**Test.** `RequestClassTest.refusesValueThatWouldDecodeAsAnother`.

A third tester found that matching by type refused an outdated value of a getter that fills a cache field, and missed a boxed getter. Only final fields are now matched so.
