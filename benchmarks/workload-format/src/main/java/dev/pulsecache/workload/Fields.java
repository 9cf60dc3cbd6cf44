package dev.pulsecache.workload;

import dev.pulsecache.config.yaml.YamlNode;
import dev.pulsecache.workload.expression.Bindings;
import dev.pulsecache.workload.expression.EvaluationException;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.IntegerValue;
import dev.pulsecache.workload.expression.Scope;
import dev.pulsecache.workload.expression.Value;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decodes the kinds of field that several sections of a workload file share. */
final class Fields {

  static final int MAX_PADDED_BYTES = 4 << 20;

  private Fields() {}

  /** A YAML list stands for a list literal. */
  static Expression decodeExpression(YamlNode node, Scope scope) {
    return node.isList()
        ? new Expression.ListLiteral(node.asList(element -> decodeExpression(element, scope)))
        : node.asScalar(text -> Expression.parse(text, scope), Expression.Constant.ONE);
  }

  /** Decodes one expression for each of {@code names}. */
  static List<Expression> decodeArguments(YamlNode node, List<String> names, Scope scope) {
    List<Expression> arguments = node.asList(element -> decodeExpression(element, scope));
    if (arguments.size() != names.size()) {
      node.reportError(
          "expected %d value(s) for %s, found %d".formatted(names.size(), names, arguments.size()));
    }
    return arguments;
  }

  /** Evaluates an expression that sees only the parameters. */
  static Value decodeConstant(YamlNode node, Map<String, Long> params) {
    var scope = new Scope(params);
    Expression expression = decodeDeterministicExpression(node, scope);
    try {
      return expression.evaluate(new Bindings(scope.getSlotCount()));
    } catch (EvaluationException e) {
      node.reportError(String.valueOf(e.getMessage()));
      return Value.of(1);
    }
  }

  static Expression decodeDeterministicExpression(YamlNode node, Scope scope) {
    Expression expression = decodeExpression(node, scope);
    if (expression.usesRandom()) {
      node.reportError("random() is not allowed in this field");
    }
    return expression;
  }

  static long decodeInteger(YamlNode node, Map<String, Long> params, long min) {
    if (decodeConstant(node, params) instanceof IntegerValue(long value) && value >= min) {
      return value;
    }
    node.reportError("expected an integer" + (min == Long.MIN_VALUE ? "" : " of at least " + min));
    return Math.max(min, 1);
  }

  static Duration decodeMilliseconds(YamlNode node, double min) {
    return Duration.ofNanos(Math.round(node.asDouble(min, Workload.MAX_DURATION_S * 1e3) * 1e6));
  }

  static String decodeVariableName(YamlNode node) {
    return checkVariableName(node, node.asString());
  }

  static String checkVariableName(YamlNode node, String name) {
    if (!name.matches("[A-Za-z_]\\w*")) {
      node.reportError(
          "expected a name of letters, digits and underscores that starts with no digit");
    }
    return name;
  }

  /** Decodes a list of distinct names and declares them in {@code scope}. */
  static List<String> declareVariables(YamlNode node, Scope scope) {
    List<String> names = node.asList(Fields::decodeVariableName);
    if (Set.copyOf(names).size() < names.size()) {
      node.reportError("expected distinct names, found " + names);
    }
    names.forEach(scope::declareVariable);
    return names;
  }

  /** Returns the definition that {@code node} names, or null after reporting an error. */
  static <T> @Nullable T resolveReference(YamlNode node, String kind, Map<String, T> definitions) {
    T definition = definitions.get(node.asString());
    if (definition == null) {
      node.reportError("unknown " + kind);
    }
    return definition;
  }

  static <T> WeightedChoice<T> decodeChoice(
      YamlNode node, List<T> options, Collection<YamlNode> shareNodes) {
    List<Double> shares = shareNodes.stream().map(share -> share.asDouble(0, 1e12)).toList();
    if (shares.stream().noneMatch(share -> share > 0)) {
      node.reportError("expected at least one share above 0");
    }
    return new WeightedChoice<>(options, shares);
  }
}
