package dev.pulsecache.postgres;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates queries on the schema of {@link ChangeGenerator}. Each has a total order. */
final class QueryGenerator {
  /** Expressions with an input that is no table or function of the query tree. */
  static final List<String> IMPLICIT_INPUTS =
      List.of("to_json('sad'::mood)::text", "to_json(ROW(1, 2)::row_type)::text");

  private final Choices choices;
  private final List<String> parameters = new ArrayList<>();
  private int aliasCount;

  record GeneratedQuery(String sql, List<String> parameters) {}

  private QueryGenerator(Choices choices) {
    this.choices = choices;
  }

  static GeneratedQuery generateQuery(Choices choices) {
    var generator = new QueryGenerator(choices);
    return new GeneratedQuery(generator.generateSelect(), generator.parameters);
  }

  /** Parameters are numbered in the order of generation, so the text is generated left to right. */
  private String generateSelect() {
    List<String> aliases =
        IntStream.range(0, 1 + choices.chooseIndex(3)).mapToObj(_ -> createAlias()).toList();
    var outputs = new StringJoiner(", ");
    aliases.forEach(alias -> outputs.add("%1$s.id, %1$s.val".formatted(alias)));
    if (choices.chooseIndex(5) == 0) {
      outputs.add("(" + generateSubquery("sum(%s.val)", aliases) + ")");
    }
    if (choices.chooseIndex(12) == 0) {
      outputs.add(choices.choose(IMPLICIT_INPUTS));
    }
    var from = new StringBuilder(generateSource(aliases.getFirst(), List.of()));
    for (int index = 1; index < aliases.size(); index++) {
      String joinType =
          choices.choose("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");
      List<String> earlier = aliases.subList(0, index);
      boolean allowsLateral = joinType.equals("JOIN") || joinType.equals("LEFT JOIN");
      from.append(
          " %s %s ON %s"
              .formatted(
                  joinType,
                  generateSource(aliases.get(index), allowsLateral ? earlier : List.of()),
                  generateJoin(aliases.get(index), earlier)));
      if (choices.chooseIndex(2) == 0) {
        from.append(" AND ").append(generateCondition(aliases.subList(0, index + 1), 1));
      }
    }
    String where = choices.chooseIndex(4) == 0 ? "true" : generateCondition(aliases, 2);
    if (choices.chooseIndex(2) == 0) {
      where += " AND " + generateKeyComparison(choices.choose(aliases));
    }
    String order =
        IntStream.rangeClosed(1, 2 * aliases.size())
            .mapToObj(String::valueOf)
            .collect(Collectors.joining(", "));
    return "SELECT * FROM (SELECT %s FROM %s WHERE %s) result ORDER BY %s, result::text"
        .formatted(outputs, from, where, order);
  }

  private String createAlias() {
    return "t" + aliasCount++;
  }

  private String chooseTable() {
    return choices.chooseIndex(40) == 0
        ? choices.choose("untracked", "d_parent")
        : choices.choose("a", "a", "b", "b", "c", "c_low", "d", "joined", "grouped");
  }

  private String generateSource(String alias, List<String> lateralAliases) {
    String table = chooseTable();
    String inner = createAlias();
    String source =
        switch (choices.chooseIndex(20)) {
          case 0 ->
              "(SELECT * FROM %s %s WHERE %s)"
                  .formatted(table, inner, generateCondition(List.of(inner), 1));
          case 1 -> "(SELECT * FROM %s ORDER BY val, id, ref LIMIT 3)".formatted(table);
          case 2 ->
              "(SELECT id, ref, tag, odd, count(*) OVER ()::int AS val FROM %s)".formatted(table);
          case 3 -> "(SELECT DISTINCT ON (ref) * FROM %s ORDER BY ref, id, val)".formatted(table);
          case 4 -> "(TABLE %s UNION ALL TABLE %s)".formatted(table, chooseTable());
          case 5 -> "(SELECT ref AS id, id AS ref, tag, odd, val FROM %s)".formatted(table);
          case 6 ->
              "(WITH shared AS (TABLE %s) SELECT x.* FROM shared x, shared y WHERE x.ref = y.id)"
                  .formatted(table);
          case 7 ->
              lateralAliases.isEmpty()
                  ? table
                  : "LATERAL (SELECT %s.id, ref, tag, odd, val FROM %s %s WHERE %s)"
                      .formatted(
                          choices.choose(lateralAliases),
                          table,
                          inner,
                          generateJoin(inner, lateralAliases));
          default -> table;
        };
    return source + " " + alias;
  }

  private String generateJoin(String alias, List<String> others) {
    String columns =
        choices.choose(
            "%s.id = %s.ref",
            "%s.id = %s.ref",
            "%s.ref = %s.id",
            "%s.id = %s.id",
            "%s.tag = %s.tag",
            "%s.odd = %s.odd");
    return columns.formatted(alias, choices.choose(others));
  }

  private String generateSubquery(String output, List<String> outerAliases) {
    String alias = createAlias();
    String sql =
        "SELECT %s FROM %s %s WHERE %s"
            .formatted(
                output.formatted(alias), chooseTable(), alias, generateJoin(alias, outerAliases));
    return choices.chooseIndex(2) == 0
        ? sql
        : sql
            + " AND "
            + generateKeyComparison(choices.choose(alias, choices.choose(outerAliases)));
  }

  private String generateCondition(List<String> aliases, int depth) {
    String alias = choices.choose(aliases);
    return switch (choices.chooseIndex(depth == 0 ? 8 : 15)) {
      case 0 -> alias + choices.choose(".val < 50", ".ref IS NULL", ".id > 3");
      case 1 ->
          choices.chooseIndex(4) == 0 ? "count_related(" + alias + ".id) > 0" : alias + ".val > 9";
      case 8 ->
          "(%s AND %s)"
              .formatted(
                  generateCondition(aliases, depth - 1), generateCondition(aliases, depth - 1));
      case 9, 10 ->
          "(%s OR %s)"
              .formatted(
                  generateCondition(aliases, depth - 1), generateCondition(aliases, depth - 1));
      case 11 -> "NOT (%s)".formatted(generateCondition(aliases, depth - 1));
      case 12, 13 ->
          "%sEXISTS (%s)".formatted(choices.choose("", "NOT "), generateSubquery("1", aliases));
      case 14 -> "%s.id IN (%s)".formatted(alias, generateSubquery("%s.ref", aliases));
      default -> generateKeyComparison(alias);
    };
  }

  private String generateKeyComparison(String alias) {
    String column = alias + choices.choose(".id", ".id", ".ref");
    return switch (choices.chooseIndex(10)) {
      case 0 -> "%s IN (%s, %s)".formatted(column, generateId(), generateId());
      case 1 ->
          column
              + choices.choose(" = ANY ", " = ALL ", " <> ALL ")
              + "("
              + addParameter("longs:" + choices.chooseId() + " " + choices.chooseId())
              + ")";
      case 6 ->
          column + choices.choose(" = ANY ", " = ALL ") + "(" + addParameter("other:{}") + ")";
      case 2 -> alias + ".tag = " + addParameter("string:" + choices.choose(ChangeGenerator.TAGS));
      case 3, 4 -> alias + ".odd = " + addParameter(choices.choose(choices.oddType.parameters()));
      case 5 -> generateId() + " = " + column;
      default -> column + " = " + generateId();
    };
  }

  private String generateId() {
    int id = choices.chooseId();
    return switch (choices.chooseIndex(4)) {
      case 0 -> String.valueOf(id);
      case 1 ->
          addParameter(
              choices.choose("other:0" + id, "decimal:" + id + ".0", "double:" + id, "null:"));
      default -> addParameter(choices.choose("int:", "long:") + id);
    };
  }

  private String addParameter(String parameter) {
    parameters.add(parameter);
    return "?";
  }
}
