package dev.pulsecache.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.http.server.RequestTarget;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.runtime.NodeDiagnostics;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.diagnostics.CallExplanation;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The admin routes behind {@code pulse cache}, {@code explain} and {@code dashboard}. */
public final class CacheRoutes {
  /**
   * GET returns {@link EndpointStates}. POST, which {@link CacheStateSynchronizer} serves, takes a
   * {@link ModeChange} and returns them too.
   */
  public static final String MODES_PATH = "/cache/modes";

  /** POST takes an {@link ExplainRequest} and returns a {@link CallExplanation}. */
  public static final String EXPLAIN_PATH = "/cache/explain";

  /** GET returns a list of {@link dev.pulsecache.runtime.diagnostics.AwaitedHolder}. */
  public static final String AWAITED_HOLDERS_PATH = "/cache/awaited-holders";

  /** GET on a store replica returns a list of {@link HotKeyReport}, empty on a follower. */
  public static final String HOT_KEYS_PATH = "/cache/hot-keys";

  /** GET on an instance returns a list of {@link dev.pulsecache.runtime.diagnostics.WrittenKey}. */
  public static final String WRITTEN_KEYS_PATH = "/cache/written-keys";

  public static final int MAX_HOT_KEY_COUNT = 20;

  /** A {@link dev.pulsecache.protocol.origin.HotKey} with its key as text. */
  public record HotKeyReport(String key, double writeRate, double fanOut) {}

  /**
   * A null {@code mode} removes the overrides and audit failures of {@code target}. {@code timeMs}
   * orders it among other changes, however late it arrives; if null, it follows all that the
   * instance has. With {@code defersSave}, the response does not wait for the store.
   */
  public record ModeChange(
      String target,
      @Nullable CacheMode mode,
      @Nullable Long timeMs,
      @Nullable Boolean defersSave) {
    public ModeChange(String target, @Nullable CacheMode mode) {
      this(target, mode, null, false);
    }
  }

  /**
   * How an instance recorded a {@link ModeChange}.
   *
   * @param previousTimeMs the time of the latest other change that it has
   * @param isSaved whether the change outlasts a stop of all instances
   * @param savesInStore null from the release that saved changes in a file
   */
  public record ChangeResult(
      long previousTimeMs, boolean isSaved, @Nullable Boolean savesInStore) {}

  /**
   * The mode of each endpoint, and whether this instance's audit failed it. Only the response to a
   * change has a {@code changeResult}.
   */
  public record EndpointStates(
      Map<String, EndpointState> endpoints, @Nullable ChangeResult changeResult) {}

  public record EndpointState(CacheMode mode, boolean auditFailed) {}

  /** A read, given by a Base64 {@code argument} or else by a percent-encoded {@code query}. */
  public record ExplainRequest(String endpoint, @Nullable String argument, String query) {}

  private CacheRoutes() {}

  public static void addRoutes(AdminServer server, ServiceNode node) {
    VersionRoutes.addRoutes(server, node::getClusterVersion, node::raiseClusterVersion);
    DrainRoutes.addRoutes(server, node);
    server.addQuery(MODES_PATH, _ -> getStates(node, null));
    server.addAction(
        EXPLAIN_PATH, request -> explainCall(node, request.decodeBody(ExplainRequest.class)));
    server.addQuery(WRITTEN_KEYS_PATH, _ -> new NodeDiagnostics(node).listWrittenKeys());
    server.addQuery(AWAITED_HOLDERS_PATH, _ -> new NodeDiagnostics(node).listAwaitedHolders());
  }

  static String requireField(String name, @Nullable String value) {
    if (value == null) {
      throw new ProblemException(400, "Field '" + name + "' is required");
    }
    return value;
  }

  static EndpointStates getStates(ServiceNode node, @Nullable ChangeResult changeResult) {
    Map<String, EndpointState> states = new TreeMap<>();
    for (HostedEndpoint endpoint : node.getEndpoints()) {
      states.put(
          endpoint.getName(),
          new EndpointState(endpoint.getMode(), node.hasFailedAudit(endpoint.getName())));
    }
    return new EndpointStates(states, changeResult);
  }

  private static CallExplanation explainCall(ServiceNode node, ExplainRequest request) {
    HostedEndpoint endpoint = node.findEndpoint(requireField("endpoint", request.endpoint()));
    if (endpoint == null || endpoint.isWrite()) {
      throw new ProblemException(404, "There is no read endpoint " + request.endpoint());
    }
    if (request.argument() == null && endpoint.getEndpoint().requiresIdentity()) {
      throw new ProblemException(
          400, endpoint.getName() + " is cached per identity, which a URL lacks");
    }
    CallKey key =
        request.argument() != null
            ? new CallKey(endpoint.getName(), Base64.getDecoder().decode(request.argument()))
            : endpoint.createKey(parseQuery(requireField("query", request.query())));
    return new NodeDiagnostics(node).explainCall(endpoint, key);
  }

  private static Map<String, List<String>> parseQuery(String query) {
    return RequestTarget.parse("/?" + new String(query.getBytes(UTF_8), ISO_8859_1)).parameters();
  }
}
