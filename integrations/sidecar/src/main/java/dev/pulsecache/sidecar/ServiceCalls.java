package dev.pulsecache.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.bridge.Messages;
import dev.pulsecache.bridge.RequestContexts.RequestContext;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.config.SidecarConfig;
import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.http.server.RequestTarget;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.integration.ProxiedRequest;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.sidecar.api.HttpService;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Routes the application's outbound HTTP requests by host name. Confined to the event loop. */
final class ServiceCalls {
  private static final String JSON_PARAMETER = "_json";

  private final ServiceNode node;
  private final ExternalClient externalClient = new ExternalClient();
  private final Map<String, HttpService> httpServices = new HashMap<>();
  private final Map<String, RequestRules> rulesByService = new HashMap<>();

  ServiceCalls(ServiceNode node) {
    this.node = node;
  }

  CompletableFuture<HttpMessage> startCall(
      RequestContext context, HttpExchange exchange, AbsoluteTarget url) {
    Map<String, ServiceConfig> services = node.getConfig().services();
    ServiceConfig service =
        services.getOrDefault(url.host(), services.get(url.host().toLowerCase(Locale.ROOT)));
    if (service == null) {
      context.handlerContext.markUncacheable();
      return externalClient.sendRequest(exchange, url, node.getConfig().requestTimeout());
    }
    String target = url.originForm();
    RequestRules rules = findRules(service);
    boolean isRead = rules == null ? exchange.isSafe() : rules.isRead(exchange, target);
    if (!isRead) {
      context.checkWritable();
    }
    if (rules == null) {
      return callJavaService(context, exchange, service.name(), RequestTarget.parse(target));
    }
    exchange.getRequest().headers().set("Host", service.name());
    HttpMessage request =
        rules.createRequest(exchange, exchange.getRequest().method().name(), target);
    HttpService callee = httpServices.computeIfAbsent(service.name(), HttpService::of);
    return context.adaptCall(
        isRead
            ? context.handlerContext.callAsync(callee.readEndpoint(), request)
            : context.handlerContext.callAsync(callee.writeEndpoint(), request));
  }

  /** Returns null for a service without sidecars. */
  private @Nullable RequestRules findRules(ServiceConfig service) {
    SidecarConfig settings = service.sidecar();
    return settings == null
        ? null
        : rulesByService.compute(
            service.name(),
            (_, rules) ->
                rules != null && rules.settings.equals(settings)
                    ? rules
                    : new RequestRules(settings));
  }

  void close() {
    externalClient.close();
  }

  private static CompletableFuture<HttpMessage> callJavaService(
      RequestContext context, HttpExchange exchange, String service, RequestTarget target) {
    String name = service + "." + target.path().substring(1);
    ProxiedRequest request = createRequest(target.parameters(), exchange.getRequestBody());
    return context
        .adaptCall(
            exchange.isSafe()
                ? context.handlerContext.callAsync(
                    ReadEndpoint.of(name, ProxiedRequest.CODEC, Codec.bytes()), request)
                : context.handlerContext.callAsync(
                    WriteEndpoint.of(name, ProxiedRequest.CODEC, Codec.bytes()), request))
        .thenApply(Messages::createJsonResponse)
        .exceptionallyCompose(
            failure -> {
              Throwable cause = requireNonNull(failure.getCause());
              return CompletableFuture.failedFuture(
                  ProxiedRequest.isRefusal(name, cause)
                      ? new ProblemException(400, String.valueOf(cause.getMessage()))
                      : cause);
            });
  }

  private static ProxiedRequest createRequest(Map<String, List<String>> parameters, byte[] body) {
    if (body.length > 0) {
      if (!parameters.isEmpty()) {
        throw new ProblemException(
            400, "A call to a Java service takes a query or a body, not both");
      }
      return ProxiedRequest.ofBody(body);
    }
    List<String> json = parameters.getOrDefault(JSON_PARAMETER, List.of());
    return parameters.size() == 1 && json.size() == 1
        ? ProxiedRequest.ofBody(json.getFirst().getBytes(UTF_8))
        : ProxiedRequest.ofParameters(parameters);
  }
}
