package dev.pulsecache.config;

import dev.pulsecache.config.yaml.YamlNode;
import dev.pulsecache.protocol.LeaseSettings;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes and validates the settings of a cluster file. Every default is here. */
final class ClusterDecoder {
  private static final long MIN_BUDGET_BYTES = 64 << 10;

  private ClusterDecoder() {}

  static ClusterConfig decodeCluster(YamlNode root, String stateDirectoryId) {
    YamlNode name = root.get("name").orDefault("pulse");
    MembershipCodec.checkName(name, name.asString());
    SecurityConfig security = decodeSecurity(root.get("security"));
    var zones = new ZoneDecoder(root.get("zones"));
    var membership = new MembershipCodec(security, zones);
    ApplicationConfig application = decodeApplication(root.get("application"));
    Map<String, ServiceConfig> services = membership.decodeServices(root.get("services"));
    StoreConfig store = membership.decodeStore(root.get("store"));
    return new ClusterConfig(
        name.asString(),
        stateDirectoryId.isEmpty() && store.shardCount() == 0
            ? DeploymentId.readId()
            : stateDirectoryId,
        application,
        services,
        store,
        zones.finishZones(),
        decodeCacheModes(root),
        root.get("audit_sample_rate").orDefault(0.001).asDouble(0, 1),
        root.get("trusted_result_lifetime").orDefault("5m").asDuration(),
        root.get("early_cutoff").orDefault(true).asBoolean(),
        decodeLease(root.get("lease")),
        MemoryPlan.resolveBudgets(
            decodeBudget(root.get("memory").get("results")),
            decodeBudget(root.get("memory").get("dependencies")),
            Long.getLong(MemoryPlan.CACHE_BYTES_PROPERTY)),
        root.get("routing").get("subset_size").orDefault(256).asInt(1, 100_000),
        root.get("request_timeout").orDefault("5s").asDuration(),
        security,
        root.get("jvm_options").asList(YamlNode::asString));
  }

  private static @Nullable ApplicationConfig decodeApplication(YamlNode node) {
    if (!node.isPresent()) {
      return null;
    }
    Map<String, String> settings = new LinkedHashMap<>();
    node.get("settings").asMap().forEach((name, value) -> settings.put(name, value.asString()));
    return new ApplicationConfig(
        node.get("class").asString(),
        node.get("classpath").asList(YamlNode::asPath),
        Collections.unmodifiableMap(settings),
        node.get("trusted_calls").asList(YamlNode::asString));
  }

  private static CacheModes decodeCacheModes(YamlNode root) {
    Map<String, CacheMode> modes = new LinkedHashMap<>();
    modes.put(CacheModes.CLUSTER, decodeCacheMode(root.get("caching").orDefault(true)));
    root.get("cache_modes")
        .asMap()
        .forEach(
            (target, node) -> {
              modes.put(target, decodeCacheMode(node));
              if (!root.get("services").asMap().containsKey(CacheModes.getService(target))) {
                node.reportError("expected the field to name a listed service or its endpoint");
              }
            });
    return new CacheModes(Map.copyOf(modes));
  }

  private static CacheMode decodeCacheMode(YamlNode node) {
    return node.asScalar(
        text ->
            switch (text.toLowerCase(Locale.ROOT)) {
              case "on", "true", "yes" -> CacheMode.ON;
              case "shadow" -> CacheMode.SHADOW;
              case "off", "false", "no" -> CacheMode.OFF;
              default -> throw new IllegalArgumentException("expected on, shadow or off");
            },
        CacheMode.OFF);
  }

  private static SecurityConfig decodeSecurity(YamlNode node) {
    YamlNode tls = node.get("tls");
    return new SecurityConfig(
        tls.isPresent()
            ? new TlsConfig(
                tls.get("certificate").asPath(),
                tls.get("private_key").asPath(),
                tls.get("trusted_certificates").asPath(),
                tls.get("gateway").orDefault("mutual").asEnum(TlsConfig.GatewayTlsMode.class),
                tls.get("mode").orDefault("require").asEnum(TlsConfig.Mode.class))
            : null,
        node.get("allow_plaintext").orDefault(false).asBoolean());
  }

  private static @Nullable Long decodeBudget(YamlNode node) {
    if (!node.isPresent()) {
      return null;
    }
    long budgetBytes = node.asByteSize();
    if (budgetBytes < MIN_BUDGET_BYTES) {
      node.reportError("expected at least " + (MIN_BUDGET_BYTES >> 10) + "KiB");
    }
    return budgetBytes;
  }

  /**
   * Checks the two conditions under which healthy leases do not lapse, at their weakest: a round
   * trip and wall-clock skew of zero, and a call graph of depth one.
   */
  private static LeaseSettings decodeLease(YamlNode node) {
    YamlNode duration = node.get("duration");
    YamlNode interval = node.get("interval");
    YamlNode linkTimeout = node.get("link_timeout");
    YamlNode clockInterval = node.get("clock_interval");
    // A file that sets other times but no duration was written for a duration of 4 s.
    LeaseSettings base =
        Stream.of(interval, linkTimeout, clockInterval).anyMatch(YamlNode::isPresent)
            ? LeaseSettings.VERSION_1_DEFAULT
            : LeaseSettings.DEFAULT;
    LeaseSettings defaults =
        LeaseSettings.forDuration(
            duration.orDefault(formatMs(base.leaseDurationNs())).asDuration().toNanos());
    interval.orDefault(formatMs(defaults.leaseIntervalNs()));
    linkTimeout.orDefault(formatMs(defaults.linkTimeoutNs()));
    clockInterval.orDefault(formatMs(defaults.clockIntervalNs()));
    YamlNode drift = node.get("max_clock_drift").orDefault(defaults.maxClockDrift());
    var lease =
        new LeaseSettings(
            duration.asDuration().toNanos(),
            interval.asDuration().toNanos(),
            linkTimeout.asDuration().toNanos(),
            clockInterval.asDuration().toNanos(),
            drift.asDouble(0.0001, 0.2));
    if (!Stream.of(duration, interval, linkTimeout, clockInterval, drift)
        .allMatch(YamlNode::isValid)) {
      return lease;
    }
    double driftNs = lease.maxClockDrift() * (lease.leaseDurationNs() + lease.clockIntervalNs());
    long minLinkTimeoutNs = (long) (1.2 * lease.leaseIntervalNs() + 2 * driftNs);
    if (lease.linkTimeoutNs() < minLinkTimeoutNs) {
      linkTimeout.reportError(
          "expected at least 1.2 * interval + 2 * max_clock_drift * (duration + clock_interval) = "
              + formatMs(minLinkTimeoutNs));
    }
    long minDurationNs = (long) (2.0 * lease.linkTimeoutNs() - lease.leaseIntervalNs() + driftNs);
    if (lease.leaseDurationNs() < minDurationNs) {
      duration.reportError(
          "expected at least 2 * link_timeout - interval + max_clock_drift * (duration +"
              + " clock_interval) = "
              + formatMs(minDurationNs));
    }
    return lease;
  }

  private static String formatMs(long durationNs) {
    return Math.ceilDiv(durationNs, 1_000_000) + "ms";
  }
}
