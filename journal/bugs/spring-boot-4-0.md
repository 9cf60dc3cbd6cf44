# No application on Spring Boot 4.0 started

- **Found by:** a model tester.
- **Symptom:** `NoSuchFieldError: EpollIoOps.NONE`.
- **Cause:** Spring Boot selects its own version of Netty, which lacks that field.
- **Fix:** `EpollIoOps.valueOf(0)`.
- **Test:** None in the build, which has one version of Spring Boot. The tester's script gets a hit on 4.0.6 and 4.0.0.
- **Cost:** None.
