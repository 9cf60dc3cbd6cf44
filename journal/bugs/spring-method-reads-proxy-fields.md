# Spring: a controller's private methods read its proxy's empty fields

- **Found by:** a model tester.
- **Symptom:** A private `@ModelAttribute` method returned 0 in place of 20, and the price was cached. A Kotlin default argument that read a private property did the same, in a write too.
- **Cause:** `@PulseCacheable` gives the bean a proxy, which cannot pass a private, final or static method on to its target.
- **Fix:** The proxy gets the values of the bean's final fields, so controllers with constructor injection work. Start-up refuses a private or final method that Spring calls, and a default argument, if its bytecode may read another field. Two Kotlin defects were fixed with it: the `$` in an internal function's name stopped start-up, and the frames of Kotlin's reflection counted as advice, so no response was cached in rendered form.
- **Tried:** Only the refusal. It missed the default arguments, and refused controllers that can work. The next version still refused a subclass of `ResponseEntityExceptionHandler` and a private Kotlin helper, and missed a package-private handler from another package, as a second tester showed. The check now follows the code that runs on the proxy to the fields that it names.
- **Test:** `ProxiedControllerTest`. The frames have no test in the build, which has no Kotlin compiler.
- **Cost:** Such a controller no longer starts.
- **Later fix:** A final method that only the application's own code calls read an empty field too. Start-up now refuses it if it is public or package-private and in the application's code.
  A protected one is exempt, since a template method runs on the target, and so is a library's, such as the getters of a support class. Copying the other fields was rejected: a field that changes
  later would be silently outdated on the proxy. Code that reads a field of the proxy directly, or calls one of the exempt methods on it, still gets the empty value (`ProxiedControllerTest.readsFieldThroughProxy`).
- **Third fix:** A model tester's private handler called `super.addVat()`, which no proxy can intercept, and a protected final `@Scheduled` method assigned the proxy's field. The check now follows
  `invokespecial`, and counts `@Scheduled` as a callback. `ProxiedControllerTest.refusesMethodThatWouldRunOnProxy` has both.
