package dev.pulsecache.spring.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.pulsecache.runtime.integration.ClientJson;
import dev.pulsecache.spring.tracking.RecordedInputs;
import dev.pulsecache.spring.tracking.TracingIds;
import dev.pulsecache.spring.tracking.TrackingScope;
import jakarta.servlet.http.HttpServletRequest;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.core.env.ConfigurableEnvironment;
import org.springframework.core.env.EnumerablePropertySource;
import org.springframework.core.env.PropertySource;
import org.springframework.http.HttpHeaders;
import org.springframework.util.StringUtils;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Separates a service's own credentials from those of a user, which can be revoked and must
 * therefore reach the callee's filters on every request. A header counts as a user's credentials
 * unless it is known not to. Thread-safe.
 */
public final class Credentials {
  private static final JsonMapper MAPPER = ClientJson.createMapperBuilder().build();

  /** Lists the headers that the caller knows not to hold credentials of its own client. */
  public static final String SERVICE_HEADER = "Pulse-Service-Headers";

  private static final String AUTHORIZATION = "authorization";
  private static final Pattern ORDINARY_HEADER_NAME =
      Pattern.compile(
          "accept(-(charset|encoding|language))?|content-(length|type)|host|user-agent|cache-control"
              + "|if-.*|range|baggage|pulse-.*");
  private static final Pattern JWT = Pattern.compile("(?i)Bearer +[\\w-]+\\.([\\w-]+)\\.[\\w-]*");

  private final ConfigurableEnvironment environment;
  private final Set<String> declaredNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private volatile Set<String> configuredValues = Set.of();

  /** {@code declaredNames} is {@code pulse.cacheable-headers}. */
  public Credentials(ConfigurableEnvironment environment, Set<String> declaredNames) {
    this.environment = environment;
    this.declaredNames.addAll(declaredNames);
    reloadConfiguration();
  }

  public void reloadConfiguration() {
    Set<String> values = new HashSet<>();
    for (PropertySource<?> source : environment.getPropertySources()) {
      if (source instanceof EnumerablePropertySource<?> properties) {
        for (String name : properties.getPropertyNames()) {
          values.add(extractSecret(resolveValue(String.valueOf(source.getProperty(name)))));
        }
      }
    }
    configuredValues = values;
  }

  private String resolveValue(String value) {
    try {
      return environment.resolvePlaceholders(value);
    } catch (IllegalArgumentException _) {
      return value; // A property that nothing reads may have a circular placeholder.
    }
  }

  /** Returns a header's value without its scheme, or the password of Basic credentials. */
  private static String extractSecret(String value) {
    String token = removeScheme(value);
    if (!StringUtils.startsWithIgnoreCase(value, "Basic ")) {
      return token;
    }
    try {
      String pair = new String(Base64.getDecoder().decode(token), ISO_8859_1);
      return pair.substring(pair.indexOf(':') + 1);
    } catch (IllegalArgumentException _) {
      return token;
    }
  }

  private static String removeScheme(String value) {
    return value.substring(value.lastIndexOf(' ') + 1);
  }

  private static boolean isOrdinaryHeader(String name) {
    return ORDINARY_HEADER_NAME.matcher(name).matches() || TracingIds.isTracingHeader(name);
  }

  /** Marks those {@code headers} of a call in {@code scope} that are the service's own. */
  void markServiceHeaders(HttpHeaders headers, TrackingScope scope) {
    headers.remove(SERVICE_HEADER);
    List<String> names =
        headers.headerNames().stream()
            .map(name -> name.toLowerCase(Locale.ROOT))
            .filter(name -> !isOrdinaryHeader(name))
            .filter(
                name ->
                    headers.getOrEmpty(name).stream()
                        .allMatch(value -> isServiceHeader(name, value, scope)))
            .toList();
    if (!names.isEmpty()) {
      headers.set(SERVICE_HEADER, String.join(",", names));
    }
  }

  private boolean isServiceHeader(String name, String value, TrackingScope scope) {
    boolean isDeclared = declaredNames.contains(name);
    if (isDeclared && !name.equals(AUTHORIZATION)) {
      return true;
    }
    String secret = extractSecret(value);
    // A run without a context no longer records its inputs, one of which may be a user's token.
    if (!scope.isCacheable
        || !(configuredValues.contains(secret) || (isDeclared && scope.findContext() != null))) {
      return false;
    }
    RecordedInputs inputs = scope.inputs;
    String arguments = scope.encodedArguments;
    Stream<String> texts = Stream.of(secret, removeScheme(value));
    return inputs == null
        ? arguments != null && texts.noneMatch(arguments::contains)
        : !inputs.hasReadUser() && texts.noneMatch(inputs::mayContainText);
  }

  /**
   * Returns whether {@code request} has no user. Expires the result with a service's token.
   *
   * @param serviceHeader the value of {@link #SERVICE_HEADER}, which {@code request} hides
   * @param checkedNames the lower-case names of the headers that code before the method has read
   */
  public boolean permitCachingAtCaller(
      HttpServletRequest request,
      @Nullable String serviceHeader,
      List<String> checkedNames,
      boolean hasPrincipal,
      TrackingScope scope) {
    Set<String> serviceNames = StringUtils.commaDelimitedListToSet(serviceHeader);
    String authorization = request.getHeader(AUTHORIZATION);
    if (request.getHeader(HttpHeaders.COOKIE) != null
        || (authorization != null && !serviceNames.contains(AUTHORIZATION))
        || (hasPrincipal && Collections.disjoint(serviceNames, checkedNames))
        || !checkedNames.stream()
            .allMatch(
                name ->
                    isOrdinaryHeader(name)
                        || serviceNames.contains(name)
                        || declaredNames.contains(name))) {
      return false;
    }
    Matcher token = JWT.matcher(authorization == null ? "" : authorization);
    try {
      if (token.matches()) {
        JsonNode claims = MAPPER.readTree(Base64.getUrlDecoder().decode(token.group(1)));
        if (claims.has("exp")) {
          scope.limitLifetime(Instant.EPOCH.plusMillis(claims.get("exp").asLong() * 1000));
        }
      }
      return true;
    } catch (IllegalArgumentException | JacksonException _) {
      return false; // Its expiry is unknown.
    }
  }
}
