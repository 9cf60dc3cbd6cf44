package dev.pulsecache.postgres.analysis;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pulsecache.postgres.jdbc.Parameter;
import dev.pulsecache.postgres.jdbc.UncacheableException;
import dev.pulsecache.postgres.session.InternalQueries;
import dev.pulsecache.postgres.session.Session;
import dev.pulsecache.postgres.sql.QueryText;
import dev.pulsecache.protocol.UnsavedReason;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link ReadPlan} of a query from the tree that PostgreSQL itself builds for it, so no
 * second parser has to agree with the server. Thread-safe.
 */
public final class QueryAnalyzer {
  private static final long MAX_CACHED_CHARACTER_COUNT = 8 << 20;
  private static final int PLAN_OVERHEAD_CHARACTER_COUNT = 512;
  private static final String ALIAS = "pulse_analysis";

  /**
   * Other settings make the server send trees without views and policies. It translates no title.
   */
  private static final String TREE_TITLE = "rewritten parse tree:";

  /**
   * The server sends the tree before it reads the parameters, and the driver reads nothing until it
   * has sent them. So they must fit in the sockets' buffers.
   */
  private static final int MAX_PARAMETER_BYTES = 64 << 10;

  /** {@code timetz} and its array. */
  private static final Set<Long> ZONED_TIME_TYPES = Set.of(1266L, 1270L);

  /** Errors that the same template would cause again, such as that for a nested {@code INSERT}. */
  private static final Set<String> TEMPLATE_ERROR_STATES =
      Set.of("0A000", "42601", "42803", "42P18");

  /**
   * Makes each text unique, because the server prints no tree for a statement that it has cached.
   */
  private static final AtomicLong analysisCount = new AtomicLong();

  /** Everything that decides the plan. */
  public record PlanKey(
      String template,
      List<String> parameterTypes,
      Set<List<Integer>> repeatedIndexes,
      boolean isExternal,
      long fingerprint) {}

  private final Cache<PlanKey, ReadPlan> plans =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTER_COUNT)
          .<PlanKey, ReadPlan>weigher(
              (key, _) ->
                  key.template.length()
                      + PLAN_OVERHEAD_CHARACTER_COUNT * (1 + key.parameterTypes.size() / 8))
          .executor(Runnable::run)
          .build();

  public @Nullable ReadPlan findPlan(PlanKey key) {
    return plans.getIfPresent(key);
  }

  /** The connection must have shown {@code session} just before. */
  public ReadPlan analyzeQuery(
      InternalQueries queries, QueryText query, PlanKey key, Session session)
      throws SQLException, UncacheableException {
    long parameterBytes = query.parameters().stream().mapToLong(Parameter::estimateBytes).sum();
    if (parameterBytes > MAX_PARAMETER_BYTES) {
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_STATEMENT,
          "the parameters of a new query exceed " + MAX_PARAMETER_BYTES + " bytes");
    }
    ReadPlan plan;
    try {
      plan = createPlan(queries, fetchTree(queries, query, session), key, session);
    } catch (UncacheableException e) {
      if (e.reason == UnsavedReason.UNTRACKED_SESSION) {
        throw e; // Not a property of the query.
      }
      plan = new ReadPlan.Uncacheable(e);
    } catch (IllegalArgumentException e) {
      plan =
          new ReadPlan.Uncacheable(
              new UncacheableException(
                  UnsavedReason.UNTRACKED_STATEMENT, String.valueOf(e.getMessage())));
    }
    plans.put(key, plan);
    return plan;
  }

  private static TreeNode fetchTree(InternalQueries queries, QueryText query, Session session)
      throws SQLException, UncacheableException {
    // With LIMIT 0, nothing is executed.
    String sql =
        queries.addSessionCheck("SELECT pulse.begin_analysis()", session)
            + ";SELECT FROM (%s) AS %s LIMIT 0 /* %d */"
                .formatted(query.template(), ALIAS, analysisCount.incrementAndGet());
    try {
      for (String detail : queries.collectMessages(sql, query.parameters(), TREE_TITLE)) {
        if (detail.contains(ALIAS)) {
          return TreeNode.parseList(detail).getFirst();
        }
      }
    } catch (SQLException e) {
      if (!TEMPLATE_ERROR_STATES.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_STATEMENT,
          "the server does not accept it as a subquery: SQLSTATE " + e.getSQLState());
    }
    throw new UncacheableException(
        UnsavedReason.UNTRACKED_SESSION, "the server sent no query tree");
  }

  private static ReadPlan createPlan(
      InternalQueries queries, TreeNode tree, PlanKey key, Session session)
      throws SQLException, UncacheableException {
    var inputs = new QueryInputs(tree);
    checkRepeatedParameters(key, inputs);
    var catalog = new Catalog(queries, inputs, session);
    Predicate<Long> canBeRelativeTime = typeId -> catalog.getType(typeId).canBeRelativeTime();
    if (inputs.parsedTypeIds.stream().anyMatch(canBeRelativeTime)) {
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_FUNCTION,
          "the query casts text, which may be 'now', to a date or time");
    }
    if (Stream.concat(
            inputs.constantTypeIds.stream(), inputs.typeIdsByParameterIndex.values().stream())
        .anyMatch(ZONED_TIME_TYPES::contains)) {
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_FUNCTION,
          "the query has a value of type timetz, which may take the offset of the current date");
    }
    boolean hasTimeConstant = inputs.constantTypeIds.stream().anyMatch(canBeRelativeTime);
    var narrower = new RowNarrower(catalog, inputs, key.isExternal);
    return new ReadPlan.Tracked(
        inputs.occurrences.stream()
            .filter(occurrence -> !narrower.isNarrowed(occurrence))
            .map(catalog::getRelation)
            .map(relation -> new ReadPlan.TableKey(relation.name(), relation.tableKey()))
            .collect(Collectors.toUnmodifiableSet()),
        narrower.listRowSets(),
        narrower.listKeyQueries(),
        hasTimeConstant,
        // With preferQueryMode=simple, the driver sends parameters as constants.
        IntStream.range(0, key.parameterTypes.size())
            .boxed()
            .filter(
                index ->
                    Optional.ofNullable(inputs.typeIdsByParameterIndex.get(index))
                        .map(canBeRelativeTime::test)
                        .orElse(hasTimeConstant))
            .toList(),
        catalog.findRoleDependence());
  }

  /** The server infers one type for {@code $1}, but one for each of its uses in the template. */
  private static void checkRepeatedParameters(PlanKey key, QueryInputs inputs)
      throws UncacheableException {
    for (List<Integer> indexes : key.repeatedIndexes) {
      Set<Long> typeIds =
          indexes.stream()
              .map(index -> inputs.typeIdsByParameterIndex.getOrDefault(index, 0L))
              .collect(Collectors.toSet());
      if (!ParameterKeys.areInterchangeable(typeIds)) {
        throw new UncacheableException(
            UnsavedReason.UNTRACKED_STATEMENT,
            "one parameter is used with several types; pass it once for each type");
      }
    }
  }
}
