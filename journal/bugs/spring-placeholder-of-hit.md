# Spring: a hit was an empty 200, or a 500

- **Found by:** a model tester.
- **Symptom:** With a `@ModelAttribute` method that takes the servlet response, every hit was empty. With `@ResponseStatus` and `List<@Valid T>`, every hit failed. The fix for late headers had caused both.
- **Cause:** A rendered hit returns a placeholder to Spring MVC. It was null unless the method was known to need another, and Spring passes null to no handler once the request counts as handled. Validation looked into the other placeholders.
- **Fix:** The placeholder is never null. If none can be created, or any declaration of the method has a constraint on its result or a type argument, the value itself is cached.
- **Test:** `PlaceholderTest`
- **Cost:** Such a validated result is cached only if it can be copied exactly.
