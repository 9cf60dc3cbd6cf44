package dev.pulsecache.postgres.sql;

import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.pulsecache.postgres.jdbc.Parameter;
import dev.pulsecache.postgres.jdbc.UncacheableException;
import dev.pulsecache.postgres.sql.SqlLexer.Kind;
import dev.pulsecache.postgres.sql.SqlLexer.Token;
import dev.pulsecache.protocol.UnsavedReason;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A query as the analysis sees it. Constants that it compares with are placeholders in its
 * template, so queries that differ only in those share one analysis, and constants narrow a table
 * to rows as parameters do.
 *
 * @param body the original text without a final semicolon
 * @param template the text of a prepared statement with the same meaning
 * @param parameters one per placeholder of {@code template}
 * @param repeatedIndexes for each parameter that occurs several times, its indexes in {@code
 *     parameters}
 * @param mayNameRelativeTime whether a remaining constant could be a time such as {@code 'now'}
 */
public record QueryText(
    String body,
    String template,
    List<Parameter> parameters,
    Set<List<Integer>> repeatedIndexes,
    boolean mayNameRelativeTime) {
  /** How the original text marks its parameters. */
  public enum Placeholders {
    NONE,
    QUESTION_MARKS,
    NUMBERS
  }

  /** Elsewhere, an expression may have to match one in {@code GROUP BY}, constants included. */
  private static final Set<String> FILTER_CLAUSES = Set.of("WHERE", "JOIN", "LIMIT", "OFFSET");

  private static final Set<String> OTHER_CLAUSES = Set.of("SELECT", "GROUP", "HAVING", "ORDER");
  private static final Set<String> TOKENS_BEFORE_VALUE =
      Set.of(
          "=", "<", ">", "<=", ">=", "<>", "!=", "LIKE", "ILIKE", "BETWEEN", "AND", "LIMIT",
          "OFFSET");
  private static final Set<String> TOKENS_BEFORE_LIST = Set.of("IN", "ANY", "ARRAY");
  private static final Pattern INTEGER = Pattern.compile("\\d{1,18}");
  private static final Pattern DECIMAL = Pattern.compile("\\d+\\.\\d+");
  private static final Pattern RELATIVE_TIME =
      Pattern.compile("(?i)(?<![a-z])(now|today|tomorrow|yesterday)(?![a-z])");

  /** A placeholder of the template: a constant, or else the parameter with a one-based index. */
  private record Slot(@Nullable Parameter literal, int index) {}

  /** What all executions of one text share. */
  private record ParsedText(
      String body,
      String template,
      List<Slot> slots,
      Set<List<Integer>> repeatedIndexes,
      boolean hasNumberedParameter,
      boolean mayNameRelativeTime) {}

  private static final LoadingCache<String, ParsedText> preparedTexts =
      SqlLexer.createTextCache(sql -> parseText(sql, Placeholders.QUESTION_MARKS));

  /** {@code boundParameters} are by one-based index. */
  public static QueryText parse(
      String sql, Placeholders placeholders, Map<Integer, ? extends Parameter> boundParameters)
      throws UncacheableException {
    ParsedText text =
        placeholders == Placeholders.QUESTION_MARKS
            ? preparedTexts.get(sql)
            : parseText(sql, placeholders);
    if (text.hasNumberedParameter && placeholders != Placeholders.NUMBERS) {
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_STATEMENT,
          "a JDBC statement has a placeholder such as $1; use ?");
    }
    List<Parameter> parameters = new ArrayList<>(text.slots.size());
    for (Slot slot : text.slots) {
      parameters.add(
          slot.literal != null ? slot.literal : getParameter(boundParameters, slot.index));
    }
    return new QueryText(
        text.body, text.template, parameters, text.repeatedIndexes, text.mayNameRelativeTime);
  }

  private static ParsedText parseText(String sql, Placeholders placeholders) {
    List<Token> tokens = SqlLexer.listTokens(sql);
    while (!tokens.isEmpty() && tokens.getLast().is(";")) {
      tokens.removeLast();
    }
    var template = new StringBuilder();
    List<Slot> slots = new ArrayList<>();
    boolean mayNameRelativeTime = false;
    boolean isInList = false;
    List<String> clauses = new ArrayList<>(List.of(""));
    int questionMarkCount = 0;
    var previous = new Token(Kind.SYMBOL, "", 0, 0);
    for (Token token : tokens) {
      Slot slot = null;
      if (token.is("?") && placeholders == Placeholders.QUESTION_MARKS) {
        slot = new Slot(null, ++questionMarkCount);
      } else if (token.kind() == Kind.NUMBERED_PARAMETER && placeholders == Placeholders.NUMBERS) {
        slot = new Slot(null, Integer.parseInt(token.text().substring(1)));
      } else if (FILTER_CLAUSES.contains(clauses.getLast())
          && (isInList || TOKENS_BEFORE_VALUE.contains(previous.text()))) {
        Parameter literal = parseLiteral(token);
        slot = literal == null ? null : new Slot(literal, 0);
      }
      template.append(sql, previous.end(), token.start());
      if (slot != null) {
        slots.add(slot);
        template.append(" ? ");
      } else {
        template.append(token.is("?") ? "??" : sql.substring(token.start(), token.end()));
        mayNameRelativeTime |= mayNameRelativeTime(token, previous);
        boolean isOpening = token.is("(") || token.is("[");
        isInList =
            isOpening ? TOKENS_BEFORE_LIST.contains(previous.text()) : (isInList && token.is(","));
      }
      updateClauses(clauses, token);
      previous = token;
    }
    return new ParsedText(
        sql.substring(0, previous.end()),
        template.toString(),
        slots,
        findRepeatedIndexes(slots),
        hasNumberedParameter(tokens),
        mayNameRelativeTime);
  }

  private static boolean hasNumberedParameter(List<Token> tokens) {
    return tokens.stream().anyMatch(token -> token.kind() == Kind.NUMBERED_PARAMETER);
  }

  private static Set<List<Integer>> findRepeatedIndexes(List<Slot> slots) {
    return IntStream.range(0, slots.size())
        .boxed()
        .filter(index -> slots.get(index).literal == null)
        .collect(Collectors.groupingBy(slots::get))
        .values()
        .stream()
        .filter(indexes -> indexes.size() > 1)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** {@code clauses} has the keyword of the current clause at each depth of parentheses. */
  private static void updateClauses(List<String> clauses, Token token) {
    if (token.is("(")) {
      clauses.add(clauses.getLast());
    } else if (token.is(")") && clauses.size() > 1) {
      clauses.removeLast();
    } else if (FILTER_CLAUSES.contains(token.text()) || OTHER_CLAUSES.contains(token.text())) {
      clauses.set(clauses.size() - 1, token.text());
    }
  }

  /** Parses the query of another process, whose driver may use either style of placeholders. */
  public static QueryText parseExternal(String sql, List<@Nullable String> values)
      throws UncacheableException {
    Map<Integer, Parameter> parameters = new HashMap<>();
    values.forEach(value -> parameters.put(parameters.size() + 1, new Parameter.Literal(value)));
    boolean hasNumbers = hasNumberedParameter(SqlLexer.listTokens(sql));
    return parse(
        sql,
        hasNumbers || values.isEmpty() ? Placeholders.NUMBERS : Placeholders.QUESTION_MARKS,
        parameters);
  }

  private static Parameter getParameter(Map<Integer, ? extends Parameter> parameters, int index)
      throws UncacheableException {
    Parameter parameter = parameters.get(index);
    if (parameter == null) {
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_STATEMENT, "parameter " + index + " has no value");
    }
    return parameter;
  }

  /** Gives a number the type that the server gives it. */
  private static @Nullable Parameter parseLiteral(Token token) {
    String text = token.text();
    if (token.kind() == Kind.STRING) {
      return new Parameter.Literal(text.substring(1, text.length() - 1).replace("''", "'"));
    }
    if (token.kind() == Kind.NUMBER && INTEGER.matcher(text).matches()) {
      long value = Long.parseLong(text);
      return value <= Integer.MAX_VALUE
          ? new Parameter.Literal((int) value)
          : new Parameter.Literal(value);
    }
    return token.kind() == Kind.NUMBER && DECIMAL.matcher(text).matches()
        ? new Parameter.Literal(new BigDecimal(text))
        : null;
  }

  /** Escapes and continued constants can spell any word. */
  private static boolean mayNameRelativeTime(Token token, Token previous) {
    return switch (token.kind()) {
      case STRING, OTHER_STRING ->
          RELATIVE_TIME.matcher(token.text()).find()
              || previous.kind() == Kind.STRING
              || previous.is("&")
              || (token.kind() == Kind.OTHER_STRING && token.text().contains("\\"));
      default -> false;
    };
  }

  /** Returns whether the parameter at a zero-based index could be a time such as {@code 'now'}. */
  public boolean mayBindRelativeTime(int index) {
    return RELATIVE_TIME.matcher(parameters.get(index).formatValue()).find();
  }

  public List<String> describeParameterTypes() throws SQLException, UncacheableException {
    List<String> types = new ArrayList<>(parameters.size());
    for (Parameter parameter : parameters) {
      types.add(parameter.describeType());
    }
    return types;
  }
}
