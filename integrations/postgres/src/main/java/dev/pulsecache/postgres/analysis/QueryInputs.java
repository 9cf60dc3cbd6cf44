package dev.pulsecache.postgres.analysis;

import dev.pulsecache.postgres.jdbc.UncacheableException;
import dev.pulsecache.protocol.UnsavedReason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a rewritten query tree refers to. In such a tree, views are expanded, row
 * security policies are applied, and every name is resolved. A node type that is not listed here
 * makes the query uncacheable, so a new feature of PostgreSQL cannot hide an input.
 */
final class QueryInputs {
  private static final Set<String> PURE_NODE_TYPES =
      Set.of(
          """
          AGGREF ALIAS ARRAYCOERCEEXPR ARRAYEXPR BOOLEANTEST BOOLEXPR CASE CASEEXPR CASETESTEXPR \
          CASEWHEN COALESCE COALESCEEXPR COERCEVIAIO COLLATE COLLATEEXPR COMMONTABLEEXPR CONST \
          CONVERTROWTYPEEXPR CTECYCLECLAUSE CTESEARCHCLAUSE DISTINCTEXPR FIELDSELECT FROMEXPR \
          FUNCEXPR GROUPINGFUNC GROUPINGSET JOINEXPR JSONCONSTRUCTOREXPR JSONFORMAT JSONISPREDICATE \
          JSONRETURNING JSONVALUEEXPR MINMAX MINMAXEXPR NAMEDARGEXPR NULLIFEXPR NULLTEST OPEXPR \
          PARAM QUERY RANGETBLENTRY RANGETBLFUNCTION RANGETBLREF RELABELTYPE ROW ROWCOMPARE \
          ROWCOMPAREEXPR ROWEXPR RTE RTEPERMISSIONINFO SCALARARRAYOPEXPR SETOPERATIONSTMT \
          SORTGROUPCLAUSE SUBLINK SUBSCRIPTINGREF TARGETENTRY VAR WHEN WINDOWCLAUSE WINDOWFUNC"""
              .split(" "));
  private static final List<String> FUNCTION_FIELDS =
      List.of("funcid", "aggfnoid", "winfnoid", "startInRangeFunc", "endInRangeFunc");
  private static final List<String> OPERATOR_FIELDS = List.of("opno", "eqop", "sortop");
  private static final List<String> TYPE_FIELDS =
      List.of(
          "consttype",
          "vartype",
          "paramtype",
          "resulttype",
          "funcresulttype",
          "opresulttype",
          "aggtype",
          "wintype",
          "row_typeid",
          "typid");
  private static final long SELECT_COMMAND = 1;

  /** Each mention of a relation other than a view. */
  final List<TreeNode> occurrences = new ArrayList<>();

  /** Each check of the privileges on a table or view. */
  final List<TreeNode> permissionChecks = new ArrayList<>();

  final List<QueryLevel> levels = new ArrayList<>();
  final Set<Long> functionIds = new HashSet<>();
  final Set<Long> operatorIds = new HashSet<>();
  final Set<Long> typeIds = new HashSet<>();
  final Set<Long> constantTypeIds = new HashSet<>();

  /** The types into which the query converts text at run time. */
  final Set<Long> parsedTypeIds = new HashSet<>();

  final Map<Integer, Long> typeIdsByParameterIndex = new HashMap<>();

  /** A query or subquery. A column reference counts levels from it towards the root. */
  record QueryLevel(TreeNode query, @Nullable QueryLevel parent) {}

  QueryInputs(TreeNode query) throws UncacheableException {
    visitNode(query, null);
  }

  /** Returns the zero-based index of a placeholder, or -1 for any other node. */
  static int findParameterIndex(TreeNode node) {
    return node.is("PARAM") && node.getLong("paramkind") == 0
        ? (int) node.getLong("paramid") - 1
        : -1;
  }

  /** Before PostgreSQL 16, an expanded view leaves an unused entry for itself. */
  static boolean isOccurrence(TreeNode node) {
    return node.hasField("rtekind")
        && node.getLong("rtekind") == 0
        && !node.getText("relkind").equals("v");
  }

  private void visitNode(TreeNode node, @Nullable QueryLevel enclosingLevel)
      throws UncacheableException {
    checkNode(node);
    QueryLevel level = enclosingLevel;
    if (node.is("QUERY")) {
      level = new QueryLevel(node, enclosingLevel);
      levels.add(level);
    } else if (isOccurrence(node)) {
      occurrences.add(node);
    } else if (node.is("CONST")) {
      constantTypeIds.add(node.getLong("consttype"));
    } else if (node.is("COERCEVIAIO")) {
      parsedTypeIds.add(node.getLong("resulttype"));
    } else if (node.hasField("opnos")) {
      operatorIds.addAll(node.getOids("opnos"));
    } else if (findParameterIndex(node) >= 0) {
      typeIdsByParameterIndex.put(findParameterIndex(node), node.getLong("paramtype"));
    }
    if (node.hasField("requiredPerms") && node.getLong("requiredPerms") != 0) {
      permissionChecks.add(node);
    }
    collectIds(node, FUNCTION_FIELDS, functionIds);
    collectIds(node, OPERATOR_FIELDS, operatorIds);
    collectIds(node, TYPE_FIELDS, typeIds);
    for (TreeNode child : node.listChildren()) {
      visitNode(child, level);
    }
  }

  private static void checkNode(TreeNode node) throws UncacheableException {
    if (node.is("SQLVALUEFUNCTION")) {
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_FUNCTION, "the query uses the current time, user or schema");
    }
    String problem = null;
    if (node.is("QUERY")
        && (node.getLong("commandType") != SELECT_COMMAND || node.getBoolean("hasForUpdate"))) {
      problem = "the query changes or locks rows";
    } else if (node.is("VAR") && node.getLong("varattno") < 0) {
      problem = "the query reads a system column";
    } else if (!PURE_NODE_TYPES.contains(node.getType())) {
      problem = "the query contains a " + node.getType() + " node";
    }
    if (problem != null) {
      throw new UncacheableException(UnsavedReason.UNTRACKED_STATEMENT, problem);
    }
  }

  /** Returns the types in {@code node} and beneath it. */
  static Set<Long> listTypeIds(TreeNode node) {
    Set<Long> ids = new HashSet<>();
    collectIds(node, TYPE_FIELDS, ids);
    node.listChildren().forEach(child -> ids.addAll(listTypeIds(child)));
    ids.remove(0L);
    return ids;
  }

  private static void collectIds(TreeNode node, List<String> fields, Set<Long> ids) {
    fields.stream().filter(node::hasField).map(node::getLong).forEach(ids::add);
  }
}
