package dev.pulsecache.sidecar;

import static dev.pulsecache.bridge.Messages.UNKNOWN_ADDRESS;

import dev.pulsecache.bridge.Messages;
import dev.pulsecache.config.AddressRange;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the application of an entry sidecar who its client is, since every connection that it
 * accepts comes from loopback. The headers are a part of the cache key like any others.
 */
final class ForwardingHeaders {
  private static final Logger logger = LoggerFactory.getLogger(ForwardingHeaders.class);
  private static final String FORWARDED = "forwarded";
  private static final String FORWARDED_FOR = "x-forwarded-for";

  /** What frameworks accept from a proxy, beside the names that start with x-forwarded. */
  private static final Set<String> FORWARDING_NAMES =
      Set.of(
          FORWARDED,
          "forwarded-for",
          "x-original-forwarded-for",
          "x-real-ip",
          "client-ip",
          "x-client-ip",
          "true-client-ip",
          "x-cluster-client-ip",
          "fastly-client-ip",
          "cf-connecting-ip",
          "x-envoy-external-address",
          "x-envoy-internal");

  private final List<AddressRange> trustedProxies;
  private final boolean ignoresAddress;
  private final AtomicBoolean hasLoggedRemoval = new AtomicBoolean();

  /** {@code ignoredNames} is {@code ignored_headers} or {@code ignored_metadata}. */
  ForwardingHeaders(List<AddressRange> trustedProxies, List<String> ignoredNames) {
    this.trustedProxies = trustedProxies;
    this.ignoresAddress = ignoredNames.stream().anyMatch(FORWARDED_FOR::equalsIgnoreCase);
  }

  /** Returns the {@code ignoredNames} that may be removed after {@link #rewriteHeaders}. */
  static List<String> excludeAddressNames(List<String> ignoredNames) {
    return ignoredNames.stream()
        .filter(name -> !name.equalsIgnoreCase(FORWARDED_FOR) && !name.equalsIgnoreCase(FORWARDED))
        .toList();
  }

  /**
   * Adds {@code peer} to the {@code headers} of its request, and removes what it may not claim.
   *
   * @param isCacheable whether the response may be cached, so that an ignored address is hidden
   * @param remover removes all values of a name
   * @param setter sets the value of a lower-case name
   */
  void rewriteHeaders(
      Iterable<Map.Entry<String, String>> headers,
      InetAddress peer,
      boolean isCacheable,
      Consumer<String> remover,
      BiConsumer<String, String> setter) {
    List<Map.Entry<String, String>> claims = new ArrayList<>();
    for (Map.Entry<String, String> header : headers) {
      if (isForwardingHeader(header.getKey())) {
        claims.add(header);
      }
    }
    List<String> addresses = List.of(NetUtil.toAddressString(peer));
    if (!claims.isEmpty() && trustedProxies.stream().noneMatch(range -> range.contains(peer))) {
      logRemoval(claims.getFirst().getKey(), peer);
      claims.forEach(claim -> remover.accept(claim.getKey()));
      claims.clear();
      // If the peer is a proxy, its clients must not get the rights of its internal address.
      addresses = List.of(UNKNOWN_ADDRESS, addresses.getFirst());
    }
    List<String> earlierAddresses = listValues(claims, FORWARDED_FOR);
    List<String> earlierElements = listValues(claims, FORWARDED);
    if (isCacheable && ignoresAddress) {
      addresses = List.of(UNKNOWN_ADDRESS);
      earlierAddresses.clear();
      earlierElements.replaceAll(Messages::hideAddresses);
    } else if (earlierAddresses.isEmpty() && !earlierElements.isEmpty()) {
      earlierAddresses.add(UNKNOWN_ADDRESS); // The proxy names its client only in Forwarded.
    }
    earlierAddresses.addAll(addresses);
    setter.accept(FORWARDED_FOR, String.join(", ", earlierAddresses));
    // Beside Forwarded, frameworks ignore a proxy's X-Forwarded-Proto and X-Forwarded-Host.
    if (claims.isEmpty() || !earlierElements.isEmpty()) {
      addresses.forEach(address -> earlierElements.add(formatElement(address)));
      setter.accept(FORWARDED, String.join(", ", earlierElements));
    }
  }

  private static boolean isForwardingHeader(String name) {
    String normalized = name.toLowerCase(Locale.ROOT).replace('_', '-'); // As a CGI server does.
    return normalized.startsWith("x-forwarded") || FORWARDING_NAMES.contains(normalized);
  }

  private static List<String> listValues(List<Map.Entry<String, String>> headers, String name) {
    return headers.stream()
        .filter(header -> header.getKey().equalsIgnoreCase(name))
        .map(Map.Entry::getValue)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** RFC 7239, section 6. */
  private static String formatElement(String address) {
    return address.contains(":") ? "for=\"[" + address + "]\"" : "for=" + address;
  }

  private void logRemoval(String name, InetAddress peer) {
    if (!hasLoggedRemoval.getAndSet(true)) {
      logger.warn(
          "Removing {} and the other forwarding headers of {}. If that is a proxy, list it in"
              + " sidecar.trusted_proxies. Further removals are not logged.",
          name,
          NetUtil.toAddressString(peer));
    }
  }
}
