# Seconds at a thread limit stopped an event loop or an endpoint

- **Found by:** a model tester.
- **Symptom:** After the limit was lifted, a gateway answered nothing, or one endpoint answered only 504.
- **Cause:** A failed thread start ended the loop's watchdog, and `WorkerQueue` kept counting workers that had not started.
- **Fix:** The watchdog retries every 50 ms. The queue forgets the worker, and starts another at its next tick.
- **Test:** `NettyLoopTest`, `WorkerQueueTest`
- **Cost:** A loop that must leave its thread stalls while the limit lasts.
