package dev.pulsecache.workload.expression;

import dev.pulsecache.workload.expression.Expression.Binary;
import dev.pulsecache.workload.expression.Expression.Conditional;
import dev.pulsecache.workload.expression.Expression.Constant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A recursive-descent parser with Python's operator precedence. */
final class ExpressionParser {
  private static final Pattern TOKEN = Pattern.compile("not\\s+in\\b|\\w+|//|[=!<>]=|\\S");

  /** These bound the recursion depth of both parsing and evaluation. */
  private static final int MAX_TOKEN_COUNT = 2000;

  private static final int MAX_NESTING_DEPTH = 100;

  private final List<MatchResult> tokens;
  private Scope scope;
  private int position;
  private int nestingDepth;

  ExpressionParser(String text, Scope scope) {
    this.tokens = TOKEN.matcher(text).results().limit(MAX_TOKEN_COUNT + 1).toList();
    this.scope = scope;
  }

  Expression parseText() {
    if (tokens.size() > MAX_TOKEN_COUNT) {
      throw new IllegalArgumentException(
          "the expression exceeds the limit of " + MAX_TOKEN_COUNT + " tokens");
    }
    Expression expression = parseConditional();
    if (position < tokens.size()) {
      throw createError("an operator");
    }
    return expression;
  }

  private Expression parseConditional() {
    if (++nestingDepth > MAX_NESTING_DEPTH) {
      throw new IllegalArgumentException(
          "nesting exceeds the limit of " + MAX_NESTING_DEPTH + " levels");
    }
    Expression expression = parseOr();
    if (acceptToken("if")) {
      Expression condition = parseOr();
      expectToken("else");
      expression = new Conditional(condition, expression, parseConditional());
    }
    nestingDepth--;
    return expression;
  }

  private Expression parseOr() {
    Expression expression = parseAnd();
    while (acceptToken("or")) {
      expression = new Expression.Or(expression, parseAnd());
    }
    return expression;
  }

  private Expression parseAnd() {
    Expression expression = parseComparison();
    while (acceptToken("and")) {
      expression = new Expression.And(expression, parseComparison());
    }
    return expression;
  }

  private Expression parseComparison() {
    if (acceptToken("not")) {
      return new Conditional(parseComparison(), Constant.ZERO, Constant.ONE);
    }
    Expression left = parseSum();
    Expression chain = null;
    for (Operator operator;
        (operator = acceptOperator(Operator.EQUAL, Operator.NOT_IN)) != null; ) {
      if (chain != null && left.usesRandom()) {
        throw new IllegalArgumentException("random() between two comparisons needs a let step");
      }
      var comparison = new Binary(operator, left, parseSum());
      chain = chain == null ? comparison : new Expression.And(chain, comparison);
      left = comparison.right();
    }
    return chain == null ? left : chain;
  }

  private Expression parseSum() {
    return parseOperands(
        Operator.ADD,
        Operator.SUBTRACT,
        () -> parseOperands(Operator.MULTIPLY, Operator.MODULO, this::parseUnary));
  }

  private Expression parseOperands(Operator first, Operator last, Supplier<Expression> operand) {
    Expression expression = operand.get();
    for (Operator operator; (operator = acceptOperator(first, last)) != null; ) {
      expression = new Binary(operator, expression, operand.get());
    }
    return expression;
  }

  private Expression parseUnary() {
    if (acceptToken("-")) {
      return new Binary(Operator.SUBTRACT, Constant.ZERO, parseUnary());
    }
    Expression expression = parseAtom();
    while (acceptToken("[")) {
      expression = parseSubscript(expression);
      expectToken("]");
    }
    return expression;
  }

  private Expression parseSubscript(Expression list) {
    Expression start = null;
    if (!acceptToken(":")) {
      start = parseConditional();
      if (!acceptToken(":")) {
        return new Expression.Index(list, start);
      }
    }
    Expression end = parseSliceBound();
    return new Expression.Slice(list, start, end, acceptToken(":") ? parseSliceBound() : null);
  }

  private @Nullable Expression parseSliceBound() {
    String token = getToken(position);
    return token.equals(":") || token.equals("]") ? null : parseConditional();
  }

  private Expression parseAtom() {
    if (acceptToken("(")) {
      Expression expression = parseConditional();
      expectToken(")");
      return expression;
    }
    if (acceptToken("[")) {
      int forPosition = findForKeyword();
      return forPosition < 0
          ? new Expression.ListLiteral(parseElements("]"))
          : parseComprehension(forPosition);
    }
    String token = getToken(position);
    if (!token.matches("\\w+")) {
      throw createError("a value");
    }
    if (Character.isDigit(token.charAt(0))) {
      return parseInteger(token);
    }
    position++;
    return switch (token) {
      case "True", "true" -> Constant.ONE;
      case "False", "false" -> Constant.ZERO;
      default -> acceptToken("(") ? parseCall(token) : scope.resolveName(token);
    };
  }

  private Expression parseInteger(String token) {
    try {
      long value = Long.parseLong(token.replace("_", ""));
      position++;
      return new Constant(Value.of(value));
    } catch (NumberFormatException e) {
      throw createError("a 64-bit integer");
    }
  }

  private Expression parseCall(String name) {
    List<Expression> arguments = parseElements(")");
    if (name.equals("random") && arguments.isEmpty()) {
      return new Expression.RandomDraw();
    }
    for (Builtin function : Builtin.values()) {
      if (function.name().toLowerCase(Locale.ROOT).equals(name)
          && arguments.size() >= function.minArgumentCount
          && arguments.size() <= function.maxArgumentCount) {
        return new Expression.FunctionCall(function, arguments);
      }
    }
    throw new IllegalArgumentException(
        "no function " + name + " takes " + arguments.size() + " argument(s)");
  }

  /** The variable is declared ahead, because the element expression precedes its name. */
  private Expression parseComprehension(int forPosition) {
    Scope outer = scope;
    Scope inner = outer.createChild();
    int slot = inner.declareVariable(getToken(forPosition + 1));
    scope = inner;
    Expression element = parseConditional();
    expectToken("for");
    if (!getToken(position).matches("[A-Za-z_]\\w*")) {
      throw createError("a variable name");
    }
    position++;
    expectToken("in");
    scope = outer;
    nestingDepth++;
    Expression source = parseOr();
    scope = inner;
    Expression condition = acceptToken("if") ? parseOr() : Constant.ONE;
    nestingDepth--;
    scope = outer;
    expectToken("]");
    return new Expression.Comprehension(element, slot, source, condition);
  }

  /** Returns the position of the {@code for} directly inside the open bracket, or -1. */
  private int findForKeyword() {
    int depth = 0;
    for (int index = position; index < tokens.size() && depth >= 0; index++) {
      String token = getToken(index);
      if (depth == 0 && token.equals("for")) {
        return index;
      }
      depth += token.equals("[") ? 1 : token.equals("]") ? -1 : 0;
    }
    return -1;
  }

  private List<Expression> parseElements(String closingToken) {
    List<Expression> elements = new ArrayList<>();
    while (!acceptToken(closingToken)) {
      elements.add(parseConditional());
      if (!acceptToken(",")) {
        expectToken(closingToken);
        break;
      }
    }
    return List.copyOf(elements);
  }

  private @Nullable Operator acceptOperator(Operator first, Operator last) {
    for (Operator operator : EnumSet.range(first, last)) {
      if (acceptToken(operator.symbol)) {
        return operator;
      }
    }
    return null;
  }

  private boolean acceptToken(String expected) {
    boolean matches = getToken(position).equals(expected);
    position += matches ? 1 : 0;
    return matches;
  }

  private void expectToken(String expected) {
    if (!acceptToken(expected)) {
      throw createError("\"" + expected + "\"");
    }
  }

  private String getToken(int index) {
    String token = index < tokens.size() ? tokens.get(index).group() : "";
    return token.startsWith("not") ? token.replaceAll("\\s+", " ") : token;
  }

  private IllegalArgumentException createError(String expected) {
    String location =
        position < tokens.size() ? "column " + (tokens.get(position).start() + 1) : "the end";
    return new IllegalArgumentException(
        "expected " + expected + " at " + location + " of the expression");
  }
}
