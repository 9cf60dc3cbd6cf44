package dev.pulsecache.sidecar;

import dev.pulsecache.bridge.CacheDirectives;
import dev.pulsecache.bridge.CachePolicy;
import dev.pulsecache.bridge.Messages;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.sidecar.ApplicationVersion.Mismatch;
import dev.pulsecache.sidecar.api.HttpMessage;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a response of a listed HTTP path or gRPC method is cached: only if the request,
 * the tracked inputs, the response's marker and its own {@link CachePolicy} all permit it.
 * Thread-safe.
 */
final class ResponsePolicy {
  private static final Logger logger = LoggerFactory.getLogger(ResponsePolicy.class);

  private final ApplicationVersion version;
  private final Duration maxLifetime;
  private final Set<String> loggedReasons = ConcurrentHashMap.newKeySet();

  /** {@code maxLifetime} bounds the staleness from an input that the sidecar cannot see. */
  ResponsePolicy(ApplicationVersion version, Duration maxLifetime) {
    this.version = version;
    this.maxLifetime = maxLifetime;
  }

  /** Marks the result of {@code context} as unsaved or expiring. Call it within the run. */
  void restrictCaching(
      IntegrationContext context,
      HttpMessage request,
      int statusCode,
      HttpHeaders headers,
      Instant requestTime,
      boolean hasKnownInputs) {
    var policy = new CachePolicy(statusCode, headers, requestTime);
    var directives = new CacheDirectives(request.getHeaderValues("Cache-Control"));
    UnsavedReason reason = findUnsavedReason(request, directives, policy, hasKnownInputs);
    Mismatch mismatch = version.findMismatch(headers.getAll(Messages.MARKER_HEADER));
    if (reason != null) {
      markUncached(context, request, reason);
    } else if (mismatch != null) {
      context.markUnsaved(UnsavedReason.UNMARKED_RESPONSE, mismatch.detail);
      logFirstMiss(request, "unmarked_response (" + mismatch.detail + ")");
    } else {
      context.limitLifetime(Duration.between(Instant.now(), requestTime.plus(maxLifetime)));
      // The key includes the request's directives, so they can limit the stored response.
      Duration maxAge = directives.findDuration("max-age");
      if (maxAge != null) {
        context.expireAt(requestTime.plus(maxAge));
      }
      Duration minFresh = directives.findDuration("min-fresh");
      Instant expiryTime = policy.getExpiryTime();
      if (expiryTime != null) {
        context.expireAt(minFresh == null ? expiryTime : expiryTime.minus(minFresh));
      }
    }
  }

  private @Nullable UnsavedReason findUnsavedReason(
      HttpMessage request, CacheDirectives directives, CachePolicy policy, boolean hasKnownInputs) {
    if (policy.getUnsavedReason() != null) {
      return policy.getUnsavedReason();
    } else if (!hasKnownInputs) {
      return UnsavedReason.NO_TRACKED_INPUT;
    } else if (directives.containsAny("no-store", "no-cache")) {
      return UnsavedReason.REQUEST_DIRECTIVE;
    }
    // Credentials expire with no write, so only the application knows how long they are valid.
    boolean isPermitted =
        request.getHeaderValues("Authorization").isEmpty()
            ? policy.isExplicitlyCacheable() || !CredentialHeaders.mayHaveCredential(request)
            : policy.permitsAuthorization();
    return isPermitted ? null : UnsavedReason.CREDENTIALS;
  }

  void markUncached(IntegrationContext context, HttpMessage request, UnsavedReason reason) {
    context.markUnsaved(reason);
    logFirstMiss(request, reason.name().toLowerCase(Locale.ROOT));
  }

  private void logFirstMiss(HttpMessage request, String reason) {
    if (loggedReasons.add(reason)) {
      // The query may hold private data.
      logger.info(
          "First response that is not cached for reason {}: {}",
          reason,
          request.getTarget().split("\\?", 2)[0]);
    }
  }
}
