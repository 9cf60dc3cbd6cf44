package dev.pulsecache.workload;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.config.yaml.YamlNode;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.Scope;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decodes the endpoints depth-first, so that a call step refers to its decoded callee. */
final class EndpointDecoder {
  private static final int MAX_CALL_DEPTH = 100;
  private static final List<String> ACTION_FIELDS =
      List.of("get", "put", "call", "let", "parallel");

  /** Stands for an action whose error has been reported. */
  private static final Step.Action INVALID_ACTION = new Step.Let(Expression.Constant.ZERO);

  private enum Kind {
    WRITE,
    READ
  }

  private enum LoopMode {
    SEQUENTIAL,
    PARALLEL
  }

  private final Map<String, YamlNode> nodes;
  private final Map<String, Long> params;
  private final Set<String> serviceNames;
  private final Map<String, TableSpec> tables;
  private final Map<String, EndpointSpec> endpoints = new LinkedHashMap<>();
  private final Set<String> callStack = new LinkedHashSet<>();

  EndpointDecoder(
      YamlNode section,
      Map<String, Long> params,
      Set<String> serviceNames,
      Map<String, TableSpec> tables) {
    this.nodes = section.asMap();
    this.params = params;
    this.serviceNames = serviceNames;
    this.tables = tables;
  }

  Map<String, EndpointSpec> decodeEndpoints() {
    nodes.forEach(this::decodeEndpoint);
    return endpoints;
  }

  private EndpointSpec decodeEndpoint(String name, YamlNode node) {
    EndpointSpec decoded = endpoints.get(name);
    if (decoded != null) {
      return decoded;
    }
    int separator = name.indexOf('.');
    String service = name.substring(0, Math.max(separator, 0));
    String method = name.substring(separator + 1);
    if (!serviceNames.contains(service) || !method.matches("[A-Za-z][\\w-]*")) {
      node.reportError("expected a name of the form service.method, with a declared service");
    }
    boolean isWrite = node.get("kind").asEnum(Kind.class) == Kind.WRITE;
    var scope = new Scope(params);
    List<String> argumentNames = Fields.declareVariables(node.get("args"), scope);
    callStack.add(name);
    List<Step> steps = node.get("steps").asList(step -> decodeStep(step, scope, isWrite));
    callStack.remove(name);
    Expression returns = Fields.decodeExpression(node.get("returns").orDefault(0), scope);
    List<Step> allSteps = steps.stream().flatMap(Step::streamSteps).toList();
    boolean usesRandom =
        returns.usesRandom()
            || allSteps.stream().flatMap(Step::streamExpressions).anyMatch(Expression::usesRandom);
    boolean hasRandomCallee =
        allSteps.stream()
            .anyMatch(
                step ->
                    step.action() instanceof Step.Call call && !call.endpoint().isDeterministic());
    var endpoint =
        new EndpointSpec(
            endpoints.size(),
            service,
            method,
            isWrite,
            node.get("criticality")
                .orDefault(isWrite ? Criticality.HIGH : Criticality.NORMAL)
                .asEnum(Criticality.class),
            argumentNames,
            node.get("cpu_us").orDefault(0).asLong(0, 60_000_000),
            node.get("wait_us").orDefault(0).asLong(0, 3_600_000_000L),
            node.get("response_bytes").orDefault(0).asInt(0, Fields.MAX_PADDED_BYTES),
            steps,
            returns,
            scope.getSlotCount(),
            usesRandom,
            !usesRandom && !hasRandomCallee);
    endpoints.put(name, endpoint);
    return endpoint;
  }

  /** Decodes a step and declares its results in {@code scope}. */
  private Step decodeStep(YamlNode node, Scope scope, boolean mayWrite) {
    Expression condition = Fields.decodeExpression(node.get("when").orDefault(1), scope);
    Scope actionScope = scope;
    Step.Loop loop = null;
    if (node.get("each").isPresent() || node.get("over").isPresent()) {
      Expression source = Fields.decodeExpression(node.get("over"), scope);
      LoopMode mode = node.get("mode").orDefault(LoopMode.SEQUENTIAL).asEnum(LoopMode.class);
      actionScope = scope.createChild();
      int slot = actionScope.declareVariable(Fields.decodeVariableName(node.get("each")));
      loop = new Step.Loop(slot, source, mode == LoopMode.PARALLEL);
    }
    Step.Action action = decodeAction(node, actionScope, mayWrite);
    YamlNode resultName = node.get("as");
    if (!resultName.isPresent()) {
      return new Step(action, condition, loop, Step.NO_SLOT);
    }
    if (action instanceof Step.Parallel) {
      resultName.reportError("a parallel step has no result; name the results of its steps");
    }
    return new Step(
        action, condition, loop, scope.declareVariable(Fields.decodeVariableName(resultName)));
  }

  private Step.Action decodeAction(YamlNode node, Scope scope, boolean mayWrite) {
    List<String> fields =
        ACTION_FIELDS.stream().filter(field -> node.get(field).isPresent()).toList();
    if (fields.size() != 1) {
      node.reportError("expected exactly one of the fields " + ACTION_FIELDS + ", found " + fields);
      return skipOperands(node);
    }
    return switch (fields.getFirst()) {
      case "let" -> new Step.Let(Fields.decodeExpression(node.get("let"), scope));
      case "parallel" -> decodeParallel(node.get("parallel"), scope, mayWrite);
      case "call" -> decodeCall(node, scope, mayWrite);
      default -> decodeRowAccess(node, fields.getFirst(), scope, mayWrite);
    };
  }

  private Step.Action decodeRowAccess(YamlNode node, String field, Scope scope, boolean mayWrite) {
    TableSpec table = Fields.resolveReference(node.get(field), "table", tables);
    if (table == null) {
      return skipOperands(node);
    }
    List<Expression> key = Fields.decodeArguments(node.get("key"), table.keyNames(), scope);
    if (field.equals("get")) {
      return new Step.Get(table, key);
    }
    if (!mayWrite) {
      node.get(field).reportError("an endpoint of kind read cannot put");
    }
    Scope valueScope = scope.createChild();
    int oldSlot = valueScope.declareVariable("old");
    return new Step.Put(
        table, key, Fields.decodeExpression(node.get("value"), valueScope), oldSlot);
  }

  private Step.Action decodeCall(YamlNode node, Scope scope, boolean mayWrite) {
    YamlNode reference = node.get("call");
    String name = reference.asString();
    YamlNode calleeNode = Fields.resolveReference(reference, "endpoint", nodes);
    if (callStack.contains(name)) {
      reference.reportError(
          "endpoints call each other in a cycle: "
              + String.join(" -> ", callStack)
              + " -> "
              + name);
    } else if (callStack.size() >= MAX_CALL_DEPTH) {
      reference.reportError("the call depth exceeds the limit of " + MAX_CALL_DEPTH);
    }
    if (calleeNode == null || !reference.isValid()) {
      return skipOperands(node);
    }
    EndpointSpec callee = decodeEndpoint(name, calleeNode);
    if (callee.isWrite() && !mayWrite && calleeNode.get("kind").isValid()) {
      reference.reportError("an endpoint of kind read cannot call one of kind write");
    }
    return new Step.Call(
        callee, Fields.decodeArguments(node.get("args"), callee.argumentNames(), scope));
  }

  private Step.Action decodeParallel(YamlNode node, Scope scope, boolean mayWrite) {
    List<Step> steps = new ArrayList<>();
    List<Scope> branchScopes = new ArrayList<>();
    for (YamlNode branch : node.asList()) {
      branchScopes.add(scope.createChild());
      steps.add(decodeStep(branch, branchScopes.getLast(), mayWrite));
    }
    branchScopes.forEach(scope::importVariables);
    return new Step.Parallel(List.copyOf(steps));
  }

  /** Keeps the operands of an invalid action from being reported as unknown fields. */
  private static Step.Action skipOperands(YamlNode node) {
    List.of("key", "value", "args").forEach(node::get);
    return INVALID_ACTION;
  }
}
