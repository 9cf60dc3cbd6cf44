package dev.pulsecache.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.zaxxer.hikari.HikariDataSource;
import dev.pulsecache.bridge.Messages;
import dev.pulsecache.bridge.RequestContexts.RequestContext;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.postgres.CommitBarrier;
import dev.pulsecache.postgres.Dependency;
import dev.pulsecache.postgres.PostgresTracker;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.transport.IoLoop;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Dependency declarations and the write barrier, for SQL that the application runs itself. */
final class PostgresOperations {
  private static final Logger logger = LoggerFactory.getLogger(PostgresOperations.class);
  private static final Executor BLOCKING_EXECUTOR = Thread::startVirtualThread;

  private final IoLoop loop;
  private final HikariDataSource pool = new HikariDataSource();
  private final PostgresTracker tracker = new PostgresTracker(pool);

  PostgresOperations(IoLoop loop, String url) {
    if (!url.startsWith("jdbc:postgresql:")) {
      // The value may hold a password, so the message omits it.
      throw new InvalidInputException(
          "sidecar.postgres_url: expected jdbc:postgresql://HOST:PORT/DATABASE?user=NAME");
    }
    this.loop = loop;
    pool.setJdbcUrl(url);
    pool.setMinimumIdle(1);
  }

  CompletableFuture<HttpMessage> startOperation(
      RequestContext context, HttpExchange exchange, String path) {
    String body = new String(exchange.getRequestBody(), UTF_8);
    CompletableFuture<Map<String, String>> result =
        switch (exchange.getRequest().method().name() + " " + path) {
          case "POST /postgres/dependencies" ->
              CompletableFuture.supplyAsync(
                  () -> declareDependencies(context, body), BLOCKING_EXECUTOR);
          case "POST /postgres/barrier" -> passBarrier(context, body.strip());
          default ->
              throw new ProblemException(
                  404, "Expected POST /postgres/dependencies or POST /postgres/barrier");
        };
    return result
        .thenApply(JsonMapper.shared()::writeValueAsBytes)
        .thenApply(Messages::createJsonResponse);
  }

  void close() {
    tracker.close();
    pool.close();
  }

  /** Returns the first reason why the response will not be cached, or an empty map. */
  private Map<String, String> declareDependencies(RequestContext context, String json) {
    JsonNode declarations = StoreOperations.MAPPER.readTree(json);
    if (!declarations.isArray()) {
      throw new IllegalArgumentException("The body must be a JSON array of declarations");
    }
    List<Optional<String>> reasons = new ArrayList<>();
    List<Dependency> dependencies = new ArrayList<>();
    for (JsonNode declaration : declarations) {
      if (declaration.has("sql")) {
        reasons.add(
            tracker.declareExternalStatement(
                context.handlerContext,
                declaration.get("sql").stringValue(),
                parseParameters(declaration.path("parameters"))));
      } else {
        dependencies.add(parseDependency(declaration));
      }
    }
    if (reasons.isEmpty() || !dependencies.isEmpty()) {
      reasons.add(tracker.declareExternalDependencies(context.handlerContext, dependencies));
    }
    return reasons.stream()
        .flatMap(Optional::stream)
        .findFirst()
        .map(reason -> Map.of("not_cached", reason))
        .orElse(Map.of());
  }

  private static List<@Nullable String> parseParameters(JsonNode parameters) {
    if (!(parameters.isArray() || parameters.isMissingNode())
        || parameters.valueStream().anyMatch(JsonNode::isContainer)) {
      throw new IllegalArgumentException(
          "parameters must be an array of strings, numbers, booleans and null; write a SQL array as its text, such as \"{1,2}\"");
    }
    return parameters
        .valueStream()
        .<@Nullable String>map(value -> value.isNull() ? null : value.asString())
        .toList();
  }

  private static Dependency parseDependency(JsonNode node) {
    String table = node.required("table").asString();
    if (!node.has("column")) {
      return Dependency.onTable(table);
    }
    JsonNode values = node.required("values");
    if (!values.isArray() || values.valueStream().anyMatch(JsonNode::isNull)) {
      throw new IllegalArgumentException("values must be an array without null, not " + values);
    }
    return new Dependency(
        table,
        node.required("column").asString(),
        values.valueStream().map(JsonNode::asString).toList());
  }

  private CompletableFuture<Map<String, String>> passBarrier(
      RequestContext context, String changes) {
    context.checkWritable();
    return CompletableFuture.supplyAsync(
            () -> tracker.passBarrier(context.handlerContext, changes), BLOCKING_EXECUTOR)
        .thenApplyAsync(
            barrier -> {
              context.closeActions.add(
                  () -> BLOCKING_EXECUTOR.execute(() -> releaseBarrier(barrier)));
              return Map.of("receipt", barrier.getReceipt());
            },
            loop);
  }

  private static void releaseBarrier(CommitBarrier barrier) {
    try {
      barrier.releaseIfEnded();
    } catch (SQLException e) {
      logger.debug("Early release failed; the tracker retries it", e);
    }
  }
}
