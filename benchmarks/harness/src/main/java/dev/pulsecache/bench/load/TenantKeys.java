package dev.pulsecache.bench.load;

import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Step;
import dev.pulsecache.workload.expression.Bindings;
import dev.pulsecache.workload.expression.EvaluationException;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tenant that a client would name in a request, such as its shop. It is the routing key
 * of the entry handler's call with the most endpoints beneath it, among the calls whose key follows
 * from the request's arguments. Not thread-safe.
 */
final class TenantKeys {
  /** {@code definitions} are the {@code let} steps that {@code key} may use. */
  private record Rule(List<Step> definitions, @Nullable Expression key) {}

  private final Map<EndpointSpec, Rule> rules = new HashMap<>();

  /** Returns null if the handler has no such call. */
  @Nullable Value findTenant(Invocation invocation) {
    Rule rule = rules.computeIfAbsent(invocation.endpoint(), TenantKeys::deriveRule);
    if (rule.key == null) {
      return null;
    }
    var bindings = new Bindings(invocation.endpoint().slotCount());
    bindings.setArguments(invocation.arguments());
    try {
      for (Step step : rule.definitions) {
        bindings.set(step.resultSlot(), ((Step.Let) step.action()).value().evaluate(bindings));
      }
      return rule.key.evaluate(bindings);
    } catch (EvaluationException _) {
      return null; // The handler skips that step, or fails.
    }
  }

  private static Rule deriveRule(EndpointSpec endpoint) {
    var knownSlots = new BitSet();
    knownSlots.set(0, endpoint.argumentNames().size());
    List<Step> definitions = new ArrayList<>();
    Expression key = null;
    int maxEndpointCount = 0;
    for (Step step : listSteps(endpoint)) {
      if (step.action() instanceof Step.Let(Expression value)
          && step.loop() == null
          && step.resultSlot() != Step.NO_SLOT
          && isComputable(value, knownSlots)) {
        definitions.add(step);
        knownSlots.set(step.resultSlot());
      } else if (step.action() instanceof Step.Call(EndpointSpec callee, List<Expression> arguments)
          && !arguments.isEmpty()
          && isComputable(arguments.getFirst(), knownSlots)) {
        Set<EndpointSpec> endpoints = new HashSet<>();
        collectEndpoints(callee, endpoints);
        // Among equals the last wins: a call such as a login comes first.
        if (endpoints.size() >= maxEndpointCount) {
          maxEndpointCount = endpoints.size();
          key = arguments.getFirst();
        }
      }
    }
    return new Rule(definitions, key);
  }

  private static boolean isComputable(Expression expression, BitSet knownSlots) {
    return !expression.usesRandom()
        && expression
            .streamNodes()
            .allMatch(
                node ->
                    !(node instanceof Expression.Variable variable)
                        || knownSlots.get(variable.slot()));
  }

  private static void collectEndpoints(EndpointSpec endpoint, Set<EndpointSpec> endpoints) {
    if (endpoints.add(endpoint)) {
      for (Step step : listSteps(endpoint)) {
        if (step.action() instanceof Step.Call call) {
          collectEndpoints(call.endpoint(), endpoints);
        }
      }
    }
  }

  private static List<Step> listSteps(EndpointSpec endpoint) {
    return endpoint.steps().stream().flatMap(Step::streamSteps).toList();
  }
}
