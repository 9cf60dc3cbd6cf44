package dev.pulsecache.postgres.analysis;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.postgres.analysis.Catalog.Column;
import dev.pulsecache.postgres.analysis.Catalog.Equality;
import dev.pulsecache.postgres.analysis.Catalog.Relation;
import dev.pulsecache.postgres.analysis.ReadPlan.Fragment;
import dev.pulsecache.postgres.analysis.ReadPlan.RowSet;
import dev.pulsecache.postgres.analysis.ReadPlan.TableKey;
import dev.pulsecache.postgres.analysis.RowConditions.ColumnReference;
import dev.pulsecache.postgres.analysis.RowConditions.Condition;
import dev.pulsecache.postgres.analysis.RowConditions.Operand;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses one condition for each occurrence of a table, and writes the SQL that lists its values.
 *
 * <p>The values are parameters, or the values of a column in the chosen rows of another occurrence,
 * its driver. Each choice leaves the query's result unchanged, so the next may rely on it. The
 * driver's rows are taken before any join filters them: a row that matches nothing yet still names
 * the row whose insertion would change the result.
 *
 * <p>If an occurrence has a condition for each column of a composite key, those conditions are its
 * <em>parts</em>, and the query depends only on the rows that satisfy them all. A join reads its
 * values only from those rows, because no grant covers the other chosen rows.
 */
final class RowNarrower {
  private static final int MAX_STAGE = 5;

  /** The values of {@code funcformat} for explicit and implicit casts. */
  private static final Set<String> CAST_FORMATS = Set.of("1", "2");

  /** {@code values} is a query with one column, which evaluates {@code expressions}. */
  private record Choice(
      TreeNode occurrence,
      Column column,
      Equality equality,
      Fragment values,
      List<TreeNode> expressions,
      int stage,
      @Nullable Choice driver) {}

  private final Catalog catalog;
  private final boolean isExternal;
  private final Map<TreeNode, Choice> choices = new LinkedHashMap<>();
  private final List<Choice> parts = new ArrayList<>();

  /** {@code isExternal}: another process binds the parameters, and only their text is known. */
  RowNarrower(Catalog catalog, QueryInputs inputs, boolean isExternal) {
    this.catalog = catalog;
    this.isExternal = isExternal;
    List<Condition> conditions =
        inputs.levels.stream()
            .flatMap(level -> RowConditions.findConditions(level).stream())
            .toList();
    while (true) {
      Optional<Choice> best =
          conditions.stream()
              .filter(condition -> !isNarrowed(condition.column().occurrence()))
              .flatMap(condition -> Stream.ofNullable(evaluateCondition(condition)))
              .min(
                  Comparator.<Choice>comparingInt(choice -> choice.column.rank())
                      .thenComparingInt(Choice::stage));
      if (best.isEmpty()) {
        break;
      }
      Choice choice = best.get();
      choices.put(choice.occurrence, choice);
      if (choice.column.rank() > 0) {
        parts.addAll(chooseParts(choice.occurrence, conditions));
      }
    }
  }

  /** Returns a choice for each column of a composite key whose values are parameters, or none. */
  private List<Choice> chooseParts(TreeNode occurrence, List<Condition> conditions) {
    Map<Long, Choice> choicesBySeed = new HashMap<>();
    conditions.stream()
        .filter(condition -> condition.column().occurrence().equals(occurrence))
        .flatMap(condition -> Stream.ofNullable(evaluateCondition(condition)))
        .filter(choice -> choice.driver == null)
        .forEach(choice -> choicesBySeed.putIfAbsent(choice.column.seed(), choice));
    return catalog.getRelation(occurrence).compositeKeys().stream()
        .filter(choicesBySeed.keySet()::containsAll)
        .limit(1)
        .flatMap(List::stream)
        .map(seed -> requireNonNull(choicesBySeed.get(seed)))
        .toList();
  }

  boolean isNarrowed(TreeNode occurrence) {
    return choices.containsKey(occurrence);
  }

  List<RowSet> listRowSets() {
    List<TreeNode> occurrences = List.copyOf(choices.keySet());
    List<Choice> allChoices = listAllChoices();
    List<RowSet> rowSets = new ArrayList<>();
    for (Choice choice : allChoices) {
      Relation relation = catalog.getRelation(choice.occurrence);
      boolean isPart = rowSets.size() >= choices.size();
      rowSets.add(
          new RowSet(
              new TableKey(relation.name(), relation.tableKey()),
              choice.column.sql(),
              choice.stage,
              choice.driver == null ? -1 : occurrences.indexOf(choice.driver.occurrence),
              ParameterKeys.create(choice.column, choice.expressions),
              IntStream.range(choices.size(), allChoices.size())
                  .filter(
                      index ->
                          !isPart && allChoices.get(index).occurrence.equals(choice.occurrence))
                  .boxed()
                  .toList(),
              isPart));
    }
    return rowSets;
  }

  private List<Choice> listAllChoices() {
    return Stream.concat(choices.values().stream(), parts.stream()).toList();
  }

  /** Returns, by stage, a query for the row set index, key and text of each value. */
  List<Fragment> listKeyQueries() {
    Map<Integer, List<Fragment>> queriesByStage = new TreeMap<>();
    int rowSetIndex = 0;
    for (Choice choice : listAllChoices()) {
      String prefix =
          ("(SELECT %d, CASE WHEN value IS NOT NULL THEN pg_catalog.hash_array_extended(ARRAY[value%s], '%d') END,"
                  + " pg_catalog.left(value::text, 64) FROM (")
              .formatted(rowSetIndex++, choice.column.collateSql(), choice.column.seed());
      queriesByStage
          .computeIfAbsent(choice.stage, _ -> new ArrayList<>())
          .add(
              choice.values.enclose(
                  prefix, ") AS source(value) LIMIT " + (ReadPlan.MAX_VALUE_COUNT + 1) + ")"));
    }
    return queriesByStage.values().stream()
        .map(queries -> Fragment.join(" UNION ALL ", queries))
        .toList();
  }

  /** Returns null unless equal values have the column's keys, and the values can be listed. */
  private @Nullable Choice evaluateCondition(Condition condition) {
    Column column = getColumn(condition.column());
    Equality equality = catalog.findEquality(condition.operatorId());
    if (equality == null
        || column.keyTypeId()
            != (condition.isColumnOnLeft() ? equality.leftTypeId() : equality.rightTypeId())
        || column.collationId() != condition.collationId()) {
      return null;
    }
    // The hash of name ignores the collation, and that of char(n) may include the padding.
    if (!column.isDeterministic()
        && (equality.leftTypeId() != ParameterKeys.TEXT
            || equality.rightTypeId() != ParameterKeys.TEXT)) {
      return null;
    }
    if (isExternal
        && !condition.operands().stream()
            .map(Operand::expression)
            .allMatch(this::hasPortableCasts)) {
      return null;
    }
    List<Fragment> scalars = new ArrayList<>();
    List<Fragment> queries = new ArrayList<>();
    for (Operand operand : condition.operands()) {
      Fragment value = formatExpression(operand.expression(), this::formatParameter);
      if (value == null) {
        return condition.operands().size() == 1 && !operand.isArray()
            ? evaluateJoin(condition.column().occurrence(), column, equality, operand)
            : null;
      }
      (operand.isArray() ? queries : scalars).add(value);
    }
    if (!scalars.isEmpty()) {
      queries.add(Fragment.join(", ", scalars).enclose("ARRAY[", "]"));
    }
    queries.replaceAll(array -> array.enclose("SELECT pg_catalog.unnest(", ")"));
    return new Choice(
        condition.column().occurrence(),
        column,
        equality,
        Fragment.join(" UNION ALL ", queries),
        condition.operands().stream().map(Operand::expression).toList(),
        0,
        null);
  }

  /** Returns whether the casts in {@code node} give the same values in every session. */
  private boolean hasPortableCasts(TreeNode node) {
    return (node.is("RELABELTYPE") || findCastInput(node) == null)
        ? node.listChildren().stream().allMatch(this::hasPortableCasts)
        : QueryInputs.listTypeIds(node).stream()
            .allMatch(typeId -> catalog.getType(typeId).hasPortableCasts());
  }

  private @Nullable Choice evaluateJoin(
      TreeNode occurrence, Column column, Equality equality, Operand operand) {
    TreeNode variable = operand.expression();
    while (findCastInput(variable) != null) {
      variable = requireNonNull(findCastInput(variable));
    }
    ColumnReference source =
        variable.is("VAR") ? RowConditions.findColumn(variable, operand.level()) : null;
    Choice driver = source == null ? null : choices.get(source.occurrence());
    if (source == null || driver == null) {
      return null;
    }
    Column sourceColumn = getColumn(source);
    if (sourceColumn.equals(driver.column)
        && equality.familyId() == driver.equality.familyId()
        && column.collationId() == sourceColumn.collationId()
        && RowConditions.skipRelabeling(operand.expression()).is("VAR")) {
      // By transitivity, the column equals one of the driver's own values.
      return new Choice(
          occurrence, column, equality, driver.values, driver.expressions, driver.stage, driver);
    }
    List<Choice> driverParts =
        parts.stream().filter(part -> part.occurrence.equals(driver.occurrence)).toList();
    if (!sourceColumn.isReadable()
        || !driver.column.isReadable()
        || !driverParts.stream().allMatch(part -> part.column.isReadable())
        || driver.stage == MAX_STAGE) {
      return null;
    }
    Fragment output =
        requireNonNull(
            formatExpression(
                operand.expression(), _ -> new Fragment(sourceColumn.sql(), List.of())));
    List<Fragment> filters = new ArrayList<>();
    filters.add(formatFilter(driver, " LIMIT " + (ReadPlan.MAX_VALUE_COUNT + 1)));
    // A part with more values gets no grants, so a limit would omit rows that the query reads.
    driverParts.forEach(part -> filters.add(formatFilter(part, "")));
    String prefix =
        "SELECT %s FROM %s WHERE "
            .formatted(output.sql(), catalog.getRelation(source.occurrence()).sql());
    return new Choice(
        occurrence,
        column,
        equality,
        Fragment.join(" AND ", filters).enclose(prefix, ""),
        List.of(operand.expression()),
        driver.stage + 1,
        driver);
  }

  private static Fragment formatFilter(Choice choice, String limit) {
    return choice.values.enclose(
        "%s%s %s ANY (ARRAY("
            .formatted(choice.column.sql(), choice.column.collateSql(), choice.equality.sql()),
        limit + "))");
  }

  private Column getColumn(ColumnReference reference) {
    return requireNonNull(
        catalog
            .getRelation(reference.occurrence())
            .columnsByNumber()
            .get(reference.columnNumber()));
  }

  /** Writes casts and array constructors as SQL. Returns null if {@code formatLeaf} does. */
  private @Nullable Fragment formatExpression(
      TreeNode node, Function<TreeNode, @Nullable Fragment> formatLeaf) {
    TreeNode castInput = findCastInput(node);
    if (castInput != null) {
      Fragment input = formatExpression(castInput, formatLeaf);
      return input == null ? null : formatCast(input, getCastTypeId(node));
    }
    if (!node.is("ARRAYEXPR")) {
      return formatLeaf.apply(node);
    }
    List<Fragment> elements = new ArrayList<>();
    for (TreeNode element : node.getNodes("elements")) {
      Fragment fragment = formatExpression(element, formatLeaf);
      if (fragment == null) {
        return null;
      }
      elements.add(fragment);
    }
    return elements.isEmpty() ? null : Fragment.join(", ", elements).enclose("ARRAY[", "]");
  }

  /** Returns the input of a cast that {@code CAST} repeats exactly, or null. */
  static @Nullable TreeNode findCastInput(TreeNode node) {
    return switch (node.getType()) {
      case "RELABELTYPE", "COERCEVIAIO" -> node.getNode("arg");
      case "ARRAYCOERCEEXPR" -> node.getLong("resulttypmod") < 0 ? node.getNode("arg") : null;
      // A second argument would be a length or precision.
      case "FUNCEXPR" ->
          CAST_FORMATS.contains(node.getText("funcformat")) && node.getNodes("args").size() == 1
              ? node.getNodes("args").getFirst()
              : null;
      default -> null;
    };
  }

  static long getCastTypeId(TreeNode cast) {
    return cast.getLong(cast.is("FUNCEXPR") ? "funcresulttype" : "resulttype");
  }

  private @Nullable Fragment formatParameter(TreeNode node) {
    int index = QueryInputs.findParameterIndex(node);
    if (index < 0
        || (isExternal && !catalog.getType(node.getLong("paramtype")).hasPortableText())) {
      return null;
    }
    return formatCast(new Fragment("?", List.of(index)), node.getLong("paramtype"));
  }

  private Fragment formatCast(Fragment input, long typeId) {
    return input.enclose("CAST(", " AS " + catalog.getType(typeId).sql() + ")");
  }
}
