package dev.pulsecache.postgres.analysis;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.postgres.analysis.QueryInputs.QueryLevel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the equalities of a query that restrict one occurrence of a table: removing the rows that
 * fail such a condition from that occurrence cannot change the query's result.
 *
 * <p>That holds for a conjunct of {@code WHERE}, of an inner join, and of an outer join for its
 * nullable side. An equality is never true for NULL, so it also rejects the rows that outer joins
 * beneath it would add instead of the removed ones. A condition passes through a view or subquery
 * that only filters, joins and projects.
 */
final class RowConditions {
  private static final long SUBQUERY_ENTRY = 1;
  private static final long INNER_JOIN = 0;
  private static final long LEFT_JOIN = 1;
  private static final long RIGHT_JOIN = 3;

  record ColumnReference(TreeNode occurrence, long columnNumber) {}

  /** An expression that is, or if {@code isArray} contains, an allowed value. */
  record Operand(TreeNode expression, boolean isArray, QueryLevel level) {}

  /**
   * The column equals one of {@code operands}.
   *
   * @param isColumnOnLeft the column's side of the operator
   */
  record Condition(
      ColumnReference column,
      long operatorId,
      boolean isColumnOnLeft,
      long collationId,
      List<Operand> operands) {
    private boolean hasSameComparison(Condition other) {
      return column.equals(other.column)
          && operatorId == other.operatorId
          && isColumnOnLeft == other.isColumnOnLeft
          && collationId == other.collationId;
    }

    private Condition addOperands(Condition other) {
      return new Condition(
          column,
          operatorId,
          isColumnOnLeft,
          collationId,
          Stream.concat(operands.stream(), other.operands.stream()).toList());
    }
  }

  private final QueryLevel level;
  private final List<Condition> conditions = new ArrayList<>();

  private RowConditions(QueryLevel level) {
    this.level = level;
  }

  static List<Condition> findConditions(QueryLevel level) {
    var finder = new RowConditions(level);
    finder.visitJoinTree(level.query().getNode("jointree"));
    return finder.conditions;
  }

  /** Returns the indexes of the range table entries beneath {@code node}. */
  @CanIgnoreReturnValue
  private Set<Long> visitJoinTree(TreeNode node) {
    Set<Long> entries = new HashSet<>();
    if (node.is("RANGETBLREF")) {
      return Set.of(node.getLong("rtindex"));
    }
    Set<Long> restrictedEntries = entries;
    if (node.is("FROMEXPR")) {
      node.getNodes("fromlist").forEach(child -> entries.addAll(visitJoinTree(child)));
    } else {
      Set<Long> left = visitJoinTree(node.getNode("larg"));
      Set<Long> right = visitJoinTree(node.getNode("rarg"));
      entries.addAll(left);
      entries.addAll(right);
      long joinType = node.getLong("jointype");
      if (joinType != INNER_JOIN) {
        restrictedEntries =
            joinType == LEFT_JOIN ? right : joinType == RIGHT_JOIN ? left : Set.of();
      }
    }
    for (TreeNode qualifier : node.getNodes("quals")) {
      conditions.addAll(findImpliedConditions(qualifier, restrictedEntries));
    }
    return entries;
  }

  /** Returns the conditions that hold whenever {@code node} is true. */
  private List<Condition> findImpliedConditions(TreeNode node, Set<Long> entries) {
    List<Condition> implied = new ArrayList<>();
    if (node.is("OPEXPR") && node.getNodes("args").size() == 2) {
      addComparison(implied, node, /* isColumnOnLeft= */ true, entries);
      addComparison(implied, node, /* isColumnOnLeft= */ false, entries);
    } else if (node.is("SCALARARRAYOPEXPR") && node.getBoolean("useOr")) {
      addComparison(implied, node, /* isColumnOnLeft= */ true, entries);
    } else if (node.is("BOOLEXPR") && node.getText("boolop").equals("and")) {
      node.getNodes("args")
          .forEach(branch -> implied.addAll(findImpliedConditions(branch, entries)));
    } else if (node.is("BOOLEXPR") && node.getText("boolop").equals("or")) {
      return node.getNodes("args").stream()
          .map(branch -> findImpliedConditions(branch, entries))
          .reduce(RowConditions::mergeAlternatives)
          .orElseThrow();
    }
    return implied;
  }

  private static List<Condition> mergeAlternatives(List<Condition> first, List<Condition> second) {
    return first.stream()
        .flatMap(
            condition ->
                second.stream()
                    .filter(condition::hasSameComparison)
                    .limit(1)
                    .map(condition::addOperands))
        .toList();
  }

  private void addComparison(
      List<Condition> implied, TreeNode comparison, boolean isColumnOnLeft, Set<Long> entries) {
    List<TreeNode> arguments = comparison.getNodes("args");
    TreeNode variable = skipRelabeling(arguments.get(isColumnOnLeft ? 0 : 1));
    if (!isLocalVariable(variable) || !entries.contains(variable.getLong("varno"))) {
      return;
    }
    ColumnReference column = findColumn(variable, level);
    if (column != null) {
      var operand =
          new Operand(
              arguments.get(isColumnOnLeft ? 1 : 0), comparison.is("SCALARARRAYOPEXPR"), level);
      implied.add(
          new Condition(
              column,
              comparison.getLong("opno"),
              isColumnOnLeft,
              comparison.getLong("inputcollid"),
              List.of(operand)));
    }
  }

  /** Skips casts that change no byte, such as that from {@code varchar} to {@code text}. */
  static TreeNode skipRelabeling(TreeNode node) {
    return node.is("RELABELTYPE") ? skipRelabeling(node.getNode("arg")) : node;
  }

  private static boolean isLocalVariable(TreeNode node) {
    return node.is("VAR") && node.getLong("varlevelsup") == 0;
  }

  /** Returns the table column whose unchanged value {@code variable} is, or null. */
  static @Nullable ColumnReference findColumn(TreeNode variable, QueryLevel variableLevel) {
    QueryLevel level = variableLevel;
    for (long count = variable.getLong("varlevelsup"); count > 0; count--) {
      level = requireNonNull(level.parent());
    }
    TreeNode entry = level.query().getNodes("rtable").get((int) variable.getLong("varno") - 1);
    long number = variable.getLong("varattno");
    if (number <= 0) {
      return null;
    }
    if (QueryInputs.isOccurrence(entry)) {
      return new ColumnReference(entry, number);
    }
    if (entry.getLong("rtekind") != SUBQUERY_ENTRY || !isRowByRow(entry.getNode("subquery"))) {
      return null;
    }
    TreeNode subquery = entry.getNode("subquery");
    TreeNode output = subquery.getNodes("targetList").get((int) number - 1).getNode("expr");
    return isLocalVariable(output) ? findColumn(output, new QueryLevel(subquery, level)) : null;
  }

  /** Returns whether each output row of {@code query} comes from one row of its join tree. */
  private static boolean isRowByRow(TreeNode query) {
    return Stream.of("hasAggs", "hasWindowFuncs", "hasTargetSRFs").noneMatch(query::getBoolean)
        && Stream.of(
                "groupClause",
                "groupingSets",
                "havingQual",
                "distinctClause",
                "limitOffset",
                "limitCount",
                "setOperations")
            .allMatch(field -> query.getNodes(field).isEmpty());
  }
}
