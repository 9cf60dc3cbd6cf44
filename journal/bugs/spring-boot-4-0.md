# No application on Spring Boot 4.0 started

- **Found by:** a model tester.
- **Symptom:** `NoSuchFieldError: EpollIoOps.NONE`.
- **Cause:** Spring Boot selects its own version of Netty, which lacks that field.
- **Fix:** `EpollIoOps.valueOf(0)`.
- **Test:** None in the build, which has one version of Spring Boot. The tester's script gets a hit on 4.0.6.
- **Cost:** None.
- **Remainder:** 4.0.0 selects Jackson 3.0, which lacks a class that the default codec extends. Start-up now names that cause. Supporting it would mean checking the codec's output, which is stored data, on another version of Jackson. The releases between were not tried.
