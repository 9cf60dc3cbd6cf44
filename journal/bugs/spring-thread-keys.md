# Spring: a tenant in a map by thread was in no key

- **Found by:** a model tester, on real processes.
- **Symptom:** A filter kept the tenant in a map by thread id. With two concurrent tenants, 300 and 94 of 600 answers were the other's.
- **Cause:** Both requests saw the same content of the map, and the thread was no input.
- **Fix:** If a method calls `Thread.currentThread()`, a thread neither saves nor hits while the fields that the method has read contain it or its name. A key that is computed
  from an id cannot be recognized, so a run that reads the id is not saved if it also reads mutable state or a `long`.
  [Other derived keys](spring-derived-thread-keys.md) have their own fix.
- **Test:** `ThreadKeyTest`
- **Cost:** A method that only logs its thread's id beside such state has no hits.
