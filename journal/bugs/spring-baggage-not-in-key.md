# Spring: tracing baggage was in no key

Found by a model tester. A tenant that the tracer forwarded as a baggage field got another tenant's result.

**Cause.** The key had only the incoming `baggage` header, which B3 and remote fields do not use.

**Fix.** A run that calls another service is keyed by the thread's baggage in Micrometer, Brave and OpenTelemetry, also when that
is empty.

**Test.** `BindingTest.doesNotServeResultWithoutBaggageToRequestWithBaggage`, which failed before the fix.

**Cost.** With a tracer, one more miss per method after start-up. Time per hit: not measured.
