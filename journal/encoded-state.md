# Checking a type once

## Problem

A patch class records in ignored fields which setters were called. JSON does not carry those fields, so the codec searched for an
inclusion rule under which they happened to read back (`PresenceFlags`, `PresenceWriter`, `WriteOnlyFields`). Each new kind of flag
defeated it: a counter beside a mask, an inverted mask, a type wrapper, and three kinds of initial value were open at `2d9a8184`.
A read also treated a null `Optional` differently from a write.

To find such differences, every value was decoded and compared when it was encoded, which cost five times Jackson's own time.

## State that is not encoded

| Option | Result |
|---|---|
| One more heuristic for each kind of flag | Each fix so far had left another kind open. |
| Forward a client's original bytes | Fixes one of seven tests; the others construct their object in Java. |
| Compare ignored fields too, value by value | Refuses only in production, for the first unlucky value. |
| **Refuse the type when it is declared, unless the field is `@Derived`** | Chosen. All six classes are refused at start-up, and `Optional` fields express the same patches. |

A private field without an annotation is not refused with its type, because a getter of another name, `@JsonValue` or a serializer
may encode it. Such a field is compared in each value, so it is right or refused too. That also keeps a `WRITE_ONLY` password usable
between a client and its handler. Responses may keep ignored fields: hiding one from callers is their purpose.

A subtype that no declaration lists is checked when the comparison first meets it.

## Plain types

A type check alone cannot replace the comparison. Reflection does not show whether a record's accessor or constructor changes a value
(`count++` in a compact constructor), and some values of harmless types do not survive JSON.

- `RecordBytecode` reads the class file once. If the constructor and accessors are the implicit ones, apart from `requireNonNull`
  and `copyOf`, no value of the record needs a test. The same fact shows that a decoded value is deeply immutable, which
  `Codec.isImmutable()` now reports by type.
- Any other constructor, such as one that validates, is run on the value's components, and the fields are compared.
- `PlainType.isLossless` scans a value without parsing: unpaired surrogates, equal keys in an identity map, a null `Optional`,
  a subclass of `BigDecimal`, heap pollution. It never refuses. If it is unsure, the old comparison decides, so it cannot be too strict.
  NaN, infinities, -0.0 and null elements do read back; a test runs extreme and random values of each class that it trusts.

The first version took "Jackson lists exactly the components" for plain. Two existing tests failed: Jackson still lists a component
that `allowGetters`, or an ignored helper method of the same name, removes from the input.

## Cost

`encode`, in µs. Three alternating runs on a shared machine, each the best of eight periods of 200 ms.

| Value | `2d9a8184` | Now | Jackson alone, best |
|---|--:|--:|--:|
| A record of two integers | 0.124, 0.197, 0.081 | 0.069, 0.060, 0.043 | |
| A cart of 10 lines, 484 bytes | 4.87, 8.24, 4.82 | 0.95, 0.94, 0.94 | 0.83 |
| A cart of 1,100 lines, 51 KB | 426, 760, 419 | 91, 90, 94 | 80 |

Types that are not plain cost what they did.
