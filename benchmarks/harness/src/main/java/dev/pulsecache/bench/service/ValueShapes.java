package dev.pulsecache.bench.service;

import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Step;
import dev.pulsecache.workload.StreamSpec;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.IntegerValue;
import dev.pulsecache.workload.expression.Operator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Infers the static types that a programmer would declare for a workload's arguments and results.
 * It starts from the streams' arguments, and widens the shape of every variable, row and result
 * until none changes.
 */
final class ValueShapes {
  /** A superset of the values of an expression. */
  enum Shape {
    /** No value, as in the elements of {@code []}. */
    NONE,
    INTEGER,
    INTEGER_LIST,
    /** A list of lists of integers. */
    NESTED_LIST,
    ANY;

    Shape join(Shape other) {
      if (this == NONE || this == other) {
        return other;
      }
      return other == NONE ? this : ANY;
    }

    Shape toList() {
      return switch (this) {
        case NONE, INTEGER -> INTEGER_LIST;
        case INTEGER_LIST -> NESTED_LIST;
        case NESTED_LIST, ANY -> ANY;
      };
    }

    Shape toElement() {
      return switch (this) {
        case NONE, INTEGER -> NONE;
        case INTEGER_LIST -> INTEGER;
        case NESTED_LIST -> INTEGER_LIST;
        case ANY -> ANY;
      };
    }
  }

  /** A slot in the bindings of an endpoint, a table or an entry of a stream's mix. */
  private record Variable(Object owner, int slot) {}

  /** Stands for an endpoint's result or a table's rows. */
  private static final int RESULT_SLOT = -2;

  private static final int ARRIVAL_VARIABLE_COUNT = 3;

  private final Map<Variable, Shape> shapes = new HashMap<>();
  private boolean hasChanged;

  ValueShapes(Workload workload) {
    inferRequests(workload);
    do {
      hasChanged = false;
      for (TableSpec table : workload.tables()) {
        widenShape(table, RESULT_SLOT, inferExpression(table, table.init()));
      }
      for (EndpointSpec endpoint : workload.endpoints()) {
        endpoint.steps().forEach(step -> inferStep(endpoint, step, false));
        widenShape(endpoint, RESULT_SLOT, inferExpression(endpoint, endpoint.returns()));
      }
    } while (hasChanged);
  }

  Shape getResultShape(EndpointSpec endpoint) {
    return getShape(endpoint, RESULT_SLOT);
  }

  boolean hasIntegerArguments(EndpointSpec endpoint) {
    return IntStream.range(0, endpoint.argumentNames().size())
        .allMatch(slot -> isInteger(endpoint, slot));
  }

  boolean hasIntegerKeyPart(TableSpec table, int partIndex) {
    return isInteger(table, partIndex);
  }

  private boolean isInteger(Object owner, int slot) {
    return getShape(owner, slot).join(Shape.INTEGER) == Shape.INTEGER;
  }

  /** An entry endpoint that no stream calls accepts any arguments. */
  private void inferRequests(Workload workload) {
    Set<EndpointSpec> calledEndpoints = new HashSet<>();
    for (StreamSpec stream : workload.streams()) {
      for (StreamSpec.MixEntry entry : stream.mix().getOptions()) {
        var owner = new Object();
        for (int slot = 0; slot < ARRIVAL_VARIABLE_COUNT + entry.variables().size(); slot++) {
          widenShape(owner, slot, Shape.INTEGER);
        }
        for (StreamSpec.Request request : entry.requests()) {
          calledEndpoints.add(request.endpoint());
          bindArguments(owner, request.arguments(), request.endpoint());
        }
      }
    }
    String entryService = workload.getEntryService().name();
    for (EndpointSpec endpoint : workload.endpoints()) {
      if (endpoint.service().equals(entryService) && !calledEndpoints.contains(endpoint)) {
        for (int slot = 0; slot < endpoint.argumentNames().size(); slot++) {
          widenShape(endpoint, slot, Shape.ANY);
        }
      }
    }
  }

  private void inferStep(EndpointSpec owner, Step step, boolean isParentConditional) {
    boolean isConditional =
        isParentConditional || !step.condition().equals(Expression.Constant.ONE);
    Step.Loop loop = step.loop();
    if (loop != null) {
      widenShape(owner, loop.slot(), inferExpression(owner, loop.source()).toElement());
    }
    Shape shape = inferAction(owner, step.action(), isConditional);
    if (loop != null) {
      shape = shape.toList();
    } else if (isConditional) {
      shape = shape.join(Shape.INTEGER);
    }
    if (step.resultSlot() != Step.NO_SLOT) {
      widenShape(owner, step.resultSlot(), shape);
    }
  }

  private Shape inferAction(EndpointSpec owner, Step.Action action, boolean isConditional) {
    return switch (action) {
      case Step.Let let -> inferExpression(owner, let.value());
      case Step.Call call -> bindArguments(owner, call.arguments(), call.endpoint());
      case Step.Get get -> bindArguments(owner, get.key(), get.table());
      case Step.Put put -> {
        Shape oldShape = bindArguments(owner, put.key(), put.table());
        widenShape(owner, put.oldSlot(), oldShape);
        widenShape(put.table(), RESULT_SLOT, inferExpression(owner, put.value()));
        yield oldShape;
      }
      case Step.Parallel parallel -> {
        parallel.steps().forEach(step -> inferStep(owner, step, isConditional));
        yield Shape.ANY;
      }
    };
  }

  /** Passes {@code arguments} to an endpoint or a table, and returns the shape of its result. */
  private Shape bindArguments(Object owner, List<Expression> arguments, Object target) {
    for (int slot = 0; slot < arguments.size(); slot++) {
      widenShape(target, slot, inferExpression(owner, arguments.get(slot)));
    }
    return getShape(target, RESULT_SLOT);
  }

  private Shape inferExpression(Object owner, Expression expression) {
    return switch (expression) {
      case Expression.Constant node ->
          node.value() instanceof IntegerValue ? Shape.INTEGER : Shape.ANY;
      case Expression.Variable node -> getShape(owner, node.slot());
      case Expression.RandomDraw _ -> Shape.INTEGER;
      case Expression.Binary node ->
          node.operator() == Operator.ADD
              ? joinExpressions(owner, List.of(node.left(), node.right()))
              : Shape.INTEGER;
      case Expression.And node -> joinExpressions(owner, List.of(node.left(), node.right()));
      case Expression.Or node -> joinExpressions(owner, List.of(node.left(), node.right()));
      case Expression.Conditional node ->
          joinExpressions(owner, List.of(node.ifTrue(), node.ifFalse()));
      case Expression.ListLiteral node -> joinExpressions(owner, node.elements()).toList();
      case Expression.Index node -> inferExpression(owner, node.list()).toElement();
      case Expression.Slice node -> inferExpression(owner, node.list());
      case Expression.Comprehension node -> {
        widenShape(owner, node.slot(), inferExpression(owner, node.source()).toElement());
        yield inferExpression(owner, node.element()).toList();
      }
      case Expression.FunctionCall node -> inferFunctionCall(owner, node);
    };
  }

  private Shape inferFunctionCall(Object owner, Expression.FunctionCall call) {
    Shape shape = joinExpressions(owner, call.arguments());
    return switch (call.function()) {
      case LEN, SUM, HASH, ZIPF_INDEX -> Shape.INTEGER;
      case RANGE -> Shape.INTEGER_LIST;
      case DISTINCT -> shape;
      case MIN, MAX -> call.arguments().size() == 1 ? shape.toElement() : shape;
    };
  }

  private Shape joinExpressions(Object owner, List<Expression> expressions) {
    return expressions.stream()
        .map(expression -> inferExpression(owner, expression))
        .reduce(Shape.NONE, Shape::join);
  }

  private Shape getShape(Object owner, int slot) {
    return shapes.getOrDefault(new Variable(owner, slot), Shape.NONE);
  }

  private void widenShape(Object owner, int slot, Shape shape) {
    Shape oldShape = getShape(owner, slot);
    if (oldShape.join(shape) != oldShape) {
      shapes.put(new Variable(owner, slot), oldShape.join(shape));
      hasChanged = true;
    }
  }
}
