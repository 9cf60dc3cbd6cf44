# An update function outlasts its replica's event loop

- **Found by:** a CI run on a loaded machine, once.
- **Symptom:** `StoreFaultTest.appliesEachWriteOnceAndReadsFreshAcrossFailovers` failed with an uncaught `RejectedExecutionException`. A real replica would only print it while it stops.
- **Cause:** A function on a worker thread returned after its replica's loop had ended, and handed its result to that loop.
- **Fix:** The result is dropped, as that of a handler is.
- **Test:** That test, when the race occurs. It has no test of its own.
