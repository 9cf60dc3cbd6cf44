# Prometheus's exemplars kept slow methods uncached

- **Found by:** a model tester.
- **Symptom:** With a tracer, a method that lasted 90 ms after a repository call missed with `other_thread`.
- **Cause:** Recording a metric schedules a timer. The run owned its future, which another thread then completed.
- **Fix:** A run does not own a scheduled future that Prometheus creates. A wait for a future that it does not own is still a miss.
- **Tried:** Exempting all infrastructure was rejected, because Micrometer's executors create futures for the application.
- **Test:** `ExemplarTest`
- **Cost:** One stack walk when a cacheable run schedules a task.
