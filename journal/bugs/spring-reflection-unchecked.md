# Spring: Gson and MyBatis read shared fields unobserved

- **Found by:** a model tester.
- **Symptom:** A response that contained a bean kept the old fee after a PUT, with Gson as the converter. So did a MyBatis parameter without a getter, and a placeholder in a query. An assignment by reflection never reached callers.
- **Cause:** The checks knew only Jackson's use of reflection, and ignored a property that a framework read.
- **Fix:** One hook in the getters of `java.lang.reflect.Field` treats the read of an application's field like an instruction, so a bean's field is tracked and still hits. One in the setters reports the assignment. A converter outside a short list needs a declaration, since it may use other means. A placeholder counts whoever resolves it through the `Environment`. One in an argument's annotation, which a second tester found, keeps the result from callers.
- **Test:** `RepeatedUseTest.tracksBeanFieldThatReflectionReadsAndAssigns`, `missesWithUnlistedConverter` and `comparesPropertyOfQuery`
- **Cost:** See [the measurements](../checks-each-use.md#costs). JAXB and JSON-B converters need a declaration. A `VarHandle` remains [open](spring-framework-reconfigured.md).
