package dev.pulsecache.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Handler;
import dev.pulsecache.api.Identity;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.api.internal.RecordPatches;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.determinism.CodePolicy;
import dev.pulsecache.determinism.allowlist.Profile;
import dev.pulsecache.determinism.allowlist.TrustedCalls;
import dev.pulsecache.runtime.handler.Authenticator;
import dev.pulsecache.runtime.handler.CheckedHandler;
import dev.pulsecache.runtime.handler.CheckedWriteHandler;
import dev.pulsecache.runtime.handler.EndpointBinding;
import dev.pulsecache.runtime.handler.HandlerContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What an {@link Application} registered. Not modified after {@link #load}. */
public final class ApplicationRegistry implements Registry {
  private final Map<String, String> settings;
  private final Map<String, EndpointBinding<?, ?>> bindings = new LinkedHashMap<>();
  private final Map<String, UpdateFunction<?, ?, ?>> updateFunctions = new HashMap<>();
  private final Map<String, InitialValueFunction> initialValuesByTable = new LinkedHashMap<>();
  private @Nullable Authenticator authenticator;

  private final List<String> trustedCalls = new ArrayList<>();
  private final List<String> effectFreeCalls = new ArrayList<>();

  private ApplicationRegistry(Map<String, String> settings) {
    this.settings = settings;
  }

  /** Loads handlers that are a part of Pulse Cache. Their code is not checked. */
  public static ApplicationRegistry load(Application application, Map<String, String> settings) {
    var registry = new ApplicationRegistry(settings);
    application.register(registry);
    return registry;
  }

  /**
   * Loads a user's application. A result is cached only if its code stays within the allowlist and
   * {@code trustedCalls}.
   *
   * @throws InvalidInputException if an element of {@code trustedCalls} is malformed
   */
  public static ApplicationRegistry loadChecked(
      Application application, Map<String, String> settings, List<String> trustedCalls) {
    ApplicationCode.addOrganization(application.getClass());
    ApplicationRegistry registry = load(application, settings);
    registry.trustedCalls.addAll(0, trustedCalls);
    registry.addChecks(registry.createPolicy());
    return registry;
  }

  private void addChecks(CodePolicy policy) {
    bindings.replaceAll((_, binding) -> addChecks(policy, binding));
    initialValuesByTable.values().forEach(function -> function.addChecks(policy));
    if (authenticator != null) {
      authenticator =
          new Authenticator(
              authenticator.headerName(),
              CheckedHandler.create(policy, authenticator.handler(), Identity.class));
    }
  }

  private static <Q, R> EndpointBinding<Q, R> addChecks(
      CodePolicy policy, EndpointBinding<Q, R> binding) {
    Handler<HandlerContext, Q, R> handler =
        binding.endpoint() instanceof ReadEndpoint
            ? CheckedHandler.create(policy, binding.handler(), binding.endpoint())
            : new CheckedWriteHandler<>(policy.getWritePolicy(), binding.handler());
    return new EndpointBinding<>(binding.endpoint(), handler, binding.isRerunnable());
  }

  @Override
  public void addTrustedCalls(String... members) {
    trustedCalls.addAll(List.of(members));
  }

  @Override
  public void addEffectFreeCalls(String... members) {
    effectFreeCalls.addAll(List.of(members));
  }

  private CodePolicy createPolicy() {
    try {
      var trusted = TrustedCalls.parse(Profile.JAVA_HANDLER, trustedCalls);
      var effectFree = TrustedCalls.parse("addEffectFreeCalls", effectFreeCalls);
      return bindings.values().stream()
              .allMatch(binding -> binding.endpoint() instanceof ReadEndpoint)
          ? new CodePolicy(Profile.JAVA_HANDLER, trusted)
          : new CodePolicy(Profile.JAVA_HANDLER, trusted, effectFree);
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public <Q, R> void addRead(ReadEndpoint<Q, R> endpoint, Handler<ReadContext, Q, R> handler) {
    addUnique(
        bindings, "endpoint", endpoint.getName(), new EndpointBinding<>(endpoint, handler, true));
  }

  @Override
  public <Q, R> void addWrite(WriteEndpoint<Q, R> endpoint, Handler<WriteContext, Q, R> handler) {
    RecordPatches.checkHandler(endpoint.getRequestCodec(), handler);
    addUnique(bindings, "endpoint", endpoint.getName(), new EndpointBinding<>(endpoint, handler));
  }

  @Override
  public void setAuthenticator(String headerName, Handler<ReadContext, String, Identity> handler) {
    if (authenticator != null) {
      throw new IllegalArgumentException("the authenticator is registered twice");
    }
    authenticator = new Authenticator(headerName, handler);
  }

  public @Nullable Authenticator getAuthenticator() {
    return authenticator;
  }

  /** Returns the services that have an endpoint, in the order of binding. */
  public List<String> listServices() {
    return bindings.values().stream()
        .map(binding -> binding.endpoint().getService())
        .distinct()
        .toList();
  }

  @Override
  public void addUpdateFunction(UpdateFunction<?, ?, ?> function) {
    addUnique(updateFunctions, "update function", function.name(), function);
  }

  @Override
  public <V> void addInitialValues(Table<V> table, Function<Key<V>, V> function) {
    addUnique(
        initialValuesByTable,
        "initial value function of table",
        table.getName(),
        new InitialValueFunction(table, function));
  }

  @Override
  public <S> S getSettings(Class<S> type) {
    Map<String, List<String>> parameters = new LinkedHashMap<>();
    settings.forEach((name, value) -> parameters.put(toCamelCase(name), List.of(value)));
    try {
      return Codec.json(type).decodeParameters(parameters);
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException("application.settings: " + e.getMessage());
    }
  }

  /** Returns the endpoints of {@code service}. */
  public List<EndpointBinding<?, ?>> getBindings(String service) {
    List<EndpointBinding<?, ?>> served = new ArrayList<>(bindings.values());
    served.removeIf(binding -> !binding.endpoint().getService().equals(service));
    if (authenticator != null
        && served.stream().anyMatch(binding -> binding.endpoint().requiresIdentity())) {
      served.add(authenticator.createBinding(service));
    }
    return served;
  }

  public @Nullable UpdateFunction<?, ?, ?> findUpdateFunction(String name) {
    return updateFunctions.get(name);
  }

  public Collection<InitialValueFunction> getInitialValueFunctions() {
    return initialValuesByTable.values();
  }

  /** Returns the function of the table of the encoded {@code key}, or null if it has none. */
  public @Nullable InitialValueFunction findInitialValueFunction(byte[] key) {
    int nameLength = 0;
    while (nameLength < key.length && key[nameLength] != 0) {
      nameLength++;
    }
    return initialValuesByTable.get(new String(key, 0, nameLength, UTF_8));
  }

  private static String toCamelCase(String name) {
    return Pattern.compile("_(\\p{Alnum})")
        .matcher(name)
        .replaceAll(match -> match.group(1).toUpperCase(Locale.ROOT));
  }

  private static <T> void addUnique(Map<String, T> map, String kind, String name, T value) {
    if (map.putIfAbsent(name, value) != null) {
      throw new IllegalArgumentException(kind + " " + name + " is registered twice");
    }
  }
}
