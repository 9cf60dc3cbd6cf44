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
import dev.pulsecache.postgres.ExternalDeclaration;
import dev.pulsecache.postgres.PostgresTracker;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.transport.IoLoop;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Dependency declarations and the write barrier, for SQL that the application runs itself. A
 * declaration counts only once the application confirms that its queries succeeded, in a session
 * that gives them the same meaning as the sidecar's.
 */
final class PostgresOperations {
  private static final Logger logger = LoggerFactory.getLogger(PostgresOperations.class);
  private static final Executor BLOCKING_EXECUTOR = Thread::startVirtualThread;

  /** Short, so that a request without a connection still has time to run uncached. */
  private static final long CONNECTION_TIMEOUT_MS = 1000;

  private static final String NOT_CACHED = "not_cached";
  private static final String AMBIGUOUS_NUMBER =
      "drivers differ in the text of a number with an exponent or a trailing zero in its fraction; send and declare it as a string";
  private static final String SESSION_MISMATCH =
      "the result of session_query matches no declaration: it names a problem, the schema has just changed, or the application's server, role or search_path is not that of postgres_url";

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
    pool.setConnectionTimeout(CONNECTION_TIMEOUT_MS);
    pool.setInitializationFailTimeout(-1); // Otherwise each request starts the pool in turn.
  }

  CompletableFuture<HttpMessage> startOperation(
      RequestContext context, HttpExchange exchange, String path) {
    String body = decodeBody(exchange.getRequestBody());
    CompletableFuture<Map<String, String>> result =
        switch (exchange.getRequest().method().name() + " " + path) {
          case "POST /postgres/dependencies" ->
              CompletableFuture.supplyAsync(
                      () -> declareDependencies(context, body), BLOCKING_EXECUTOR)
                  .thenApplyAsync(outcomes -> expectConfirmation(context, outcomes), loop);
          case "POST /postgres/confirmation" -> confirmQueries(context, body.strip());
          case "POST /postgres/barrier" -> passBarrier(context, body.strip());
          default ->
              throw new ProblemException(
                  404,
                  "Expected POST /postgres/dependencies, /postgres/confirmation or /postgres/barrier");
        };
    return result
        .thenApply(JsonMapper.shared()::writeValueAsBytes)
        .thenApply(Messages::createJsonResponse);
  }

  void close() {
    tracker.close();
    pool.close();
  }

  /** A substituted character would name another row than the query's. */
  private static String decodeBody(byte[] body) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("The body must be UTF-8", e);
    }
  }

  private List<ExternalDeclaration> declareDependencies(RequestContext context, String json) {
    JsonNode declarations = StoreOperations.MAPPER.readTree(json);
    if (!declarations.isArray()) {
      throw new IllegalArgumentException("The body must be a JSON array of declarations");
    }
    List<ExternalDeclaration> outcomes = new ArrayList<>();
    List<Dependency> dependencies = new ArrayList<>();
    for (JsonNode declaration : declarations) {
      if (Stream.of("parameters", "values")
          .flatMap(name -> declaration.path(name).valueStream())
          .anyMatch(PostgresOperations::hasAmbiguousText)) {
        tracker.markUncacheable(
            context.handlerContext, UnsavedReason.UNTRACKED_STATEMENT, AMBIGUOUS_NUMBER);
        outcomes.add(new ExternalDeclaration.Untracked(AMBIGUOUS_NUMBER));
      } else if (declaration.has("sql")) {
        outcomes.add(
            tracker.declareExternalStatement(
                context.handlerContext,
                declaration.get("sql").stringValue(),
                parseParameters(declaration.path("parameters"))));
      } else {
        dependencies.add(parseDependency(declaration));
      }
    }
    if (outcomes.isEmpty() || !dependencies.isEmpty()) {
      outcomes.add(tracker.declareExternalDependencies(context.handlerContext, dependencies));
    }
    return outcomes;
  }

  private static Map<String, String> expectConfirmation(
      RequestContext context, List<ExternalDeclaration> outcomes) {
    Set<String> sessions = new HashSet<>();
    for (ExternalDeclaration outcome : outcomes) {
      switch (outcome) {
        case ExternalDeclaration.Tracked(String session) -> sessions.add(session);
        case ExternalDeclaration.Untracked(String detail) -> {
          return Map.of(NOT_CACHED, detail);
        }
      }
    }
    context.unconfirmedSessions.addAll(sessions);
    return Map.of("session_query", ExternalDeclaration.SESSION_QUERY);
  }

  private CompletableFuture<Map<String, String>> confirmQueries(
      RequestContext context, String session) {
    if (context.unconfirmedSessions.remove(session)) {
      return CompletableFuture.completedFuture(Map.of());
    }
    tracker.markUncacheable(
        context.handlerContext, UnsavedReason.UNTRACKED_SESSION, SESSION_MISMATCH);
    return CompletableFuture.completedFuture(Map.of(NOT_CACHED, SESSION_MISMATCH));
  }

  /** Outside this range, PostgreSQL or a driver writes a floating-point number with an exponent. */
  private static boolean hasAmbiguousText(JsonNode value) {
    if (!value.isFloatingPointNumber()) {
      return false;
    }
    double magnitude = Math.abs(value.decimalValue().doubleValue());
    return magnitude < 1e-4 || magnitude >= 1e15 || !value.asString().matches("-?\\d+\\.\\d*[1-9]");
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
