# A gRPC method's partial response reached its caller at the timeout

An independent check found this in unreleased code, shortly after cancellation was added.

A cacheable method may poll `Context.isCancelled()` and return early. The context is also cancelled when the run reaches `request_timeout`. That happens just before the
listener that fails the call, so a method that returned at once could complete its response first. The run was marked unsaved, but its own caller got the partial response with
status OK, although it had neither cancelled nor set a deadline. This happened in 2 of 2,051 calls that timed out. No such response was cached or shared.

A run whose context is cancelled now always fails with the status of that cancellation. `RequestTimeoutTest` covers it.
