package dev.pulsecache.checker.history;

import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.expression.ListValue;

/** An endpoint with its arguments. */
public record Invocation(EndpointSpec endpoint, ListValue arguments) {
  @Override
  public String toString() {
    return endpoint.getName() + arguments;
  }
}
