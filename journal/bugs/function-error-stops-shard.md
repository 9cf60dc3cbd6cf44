# An Error of a function stopped a shard

**Found by** a model tester. One call ended two replicas.

**Cause.** Only some `Error` types were caught, and the client repeated the call at the successor.

**Fix.** Any `Throwable` of a function fails its call alone.

**Test.** `FunctionErrorTest`.

**Cost.** Not measured.
