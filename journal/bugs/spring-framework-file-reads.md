# Spring: files that a method read through a framework were untracked

- **Found by:** a model tester, on real processes.
- **Symptom:** Results of `PropertiesLoaderUtils`, `YamlMapFactoryBean`, `ImageIO.read` and `PathMatchingResourcePatternResolver` stayed hits after the files changed.
- **Cause:** A read by any framework class counted as that framework's own.
- **Fix:** Inside a method, every file read counts, except the own reads of the JDK, Tomcat, Spring Boot's class loaders and loggers.
- **Test:** `VolatileInputTest.cachesResultOnlyWithExpiry`
- **Cost:** A run during which a framework loads a file once is not saved. The next one is.

A class path resource that changes at run time stays untracked: the JDK reads it as it reads classes and service files, which frameworks do in many calls.
The application's own reads could be told apart, but most of them read a constant. Counting them as files would end their hits wherever the class path is a directory, as in
most container images, and comparing the file on each hit would end those at callers. The test is `SpringKnownIssuesTest.noticesChangedClassPathResource`.
