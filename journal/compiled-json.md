# Encoding and decoding plain types without Jackson

**The codec was removed again in `281eaec4`; only the sharing of bytes remains.** See [the last section](#why-the-codec-was-removed).

## Problem

With the default codec, `2d9a8184` reached goodput's limits at a third of the rate that it served with padding. In a
[profile](default-codec-goodput.md#where-the-cpu-time-goes), encoding took 8.6% of the CPU time, decoding 8.4%, measuring decoded values 1.0% and binding query
parameters 0.7%. A gateway that returned a cached page encoded it again in every run, and saved that copy, which the collector then promoted.

## The codec

| Option | Outcome |
|---|---|
| A binary format | Not built. HTTP clients, stored rows and `2d9a8184` need the JSON. |
| A generated class beside each record | Not built. Reaching a private constructor needs a lookup with full privileges, which a record of another class loader does not give. |
| A second complete JSON parser | Not built. It would repeat Jackson's rules for unknown, missing and coerced fields, and its messages. |
| Lists that decode on first use | Not built. Errors would surface inside the handler, and the skipped bytes still need a scan. |
| **Method handles that write Jackson's bytes, and read only those** (`e51a5eee`) | Chosen. Any other value or document goes to Jackson, so Jackson still defines the format. |

The reader compares each member's name as a literal and needs no symbol table. It also adds up the heap that it allocates, so no traversal follows. The writer makes the
checks of a plain value as it writes. It replaced the encoder for flat records. A type with a set, with map keys other than strings, or with a rare scalar stays with Jackson as a whole.

`CompiledJsonTest` compares both directions with Jackson on random values, every character and 100,000 doubles. It also mutates 200,000 documents: each one that the reader accepts
must give Jackson's value, and must be what Jackson writes for that value.

CPU time in µs for the benchmark's response record, as encoding / decoding. Each is the best of eight rounds in one JVM, on a busy machine:

| | 240 B | 48 KB |
|---|--:|--:|
| Jackson, with a trap limit of 0 | 1.52 / 3.26 | 215 / 515 |
| Jackson, with the [new compiler options](default-codec-goodput.md#compiler-options) | 1.06 / 2.08 | 121 / 248 |
| Compiled, with a trap limit of 0 | 0.46 / 0.52 | 88 / 97 |
| **Compiled, with the new options** | 0.23 / 0.18 | 64 / 51 |

## Sharing the bytes of an unchanged value

A handler run records the immutable values that it receives, with their bytes. If it returns one of those objects, its response is the same array (`33b2a72c`).

The first idea was to forward the callee's bytes whenever the object is the same. That is wrong: a later version of the callee may send a field that this version drops, and the response would
then depend on whether the bytes were shared. So they are shared only if they are what encoding would give. The compiled reader proves that by accepting them, provided that no constructor changes its arguments. For
a cached value that Jackson decoded, the first run that returns it encodes and compares, and later runs reuse the result. Objects are compared by identity, because a record's `equals` may ignore a component.

With both changes, the four parts above fell from 18.7% to 4.6% of the profile, and the collector from 6.2% to 4.5%. **The two changes were not measured apart in a cluster.** A value that is
embedded in a larger response is still encoded, at about 1.3 µs per KB. The cost of a handler that returns a cached 50 KB value was not compared with padding again; a test shows only that it shares the array.

## Why the codec was removed

It was about 1,100 lines of custom JSON parsing and printing, with Jackson as a fallback. The project takes its speed from well-kept libraries, with each piece of logic written once,
and this was a second implementation of the format of every stored row. `e51a5eee` and `33b2a72c` keep it for comparison.

What remains is the path that encodes once and compares, so a cached value shares its bytes from its first hit, and a value that missed does not. The loss is at most the 14 points of the profile above.
The new compiler options already halve Jackson's time for large values. **No cluster run has measured this combination.**

[Libraries](codec-libraries.md) later recovered a part of the loss.
