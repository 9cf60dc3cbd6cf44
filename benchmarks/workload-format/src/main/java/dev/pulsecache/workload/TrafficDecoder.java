package dev.pulsecache.workload;

import dev.pulsecache.config.yaml.YamlNode;
import dev.pulsecache.workload.expression.Scope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Decodes the distributions and streams of a workload file. */
final class TrafficDecoder {
  private static final int MAX_MIXTURE_DEPTH = 100;
  private static final int CHECKOUT_WRITE_GROUP_COUNT = 3;

  private enum DistributionType {
    UNIFORM,
    ZIPF,
    MIXTURE
  }

  private final Map<String, YamlNode> distributionNodes;
  private final Map<String, Long> params;
  private final Map<String, Workload.Service> services;
  private final Map<String, EndpointSpec> endpoints;
  private final Map<String, Distribution> distributions = new HashMap<>();
  private final Set<String> enclosingMixtures = new HashSet<>();

  TrafficDecoder(
      YamlNode distributionSection,
      Map<String, Long> params,
      Map<String, Workload.Service> services,
      Map<String, EndpointSpec> endpoints) {
    this.distributionNodes = distributionSection.asMap();
    this.params = params;
    this.services = services;
    this.endpoints = endpoints;
  }

  List<StreamSpec> decodeStreams(YamlNode section) {
    distributionNodes.forEach(this::resolveDistribution);
    Map<YamlNode, StreamSpec.MixEntry> entries = decodeMixEntries(section);
    List<StreamSpec> streams = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (YamlNode node : section.asList()) {
      String name = node.get("name").asString();
      if (!names.add(name)) {
        node.get("name").reportError("another stream has this name");
      }
      YamlNode mix = node.get("mix").require();
      streams.add(
          new StreamSpec(
              streams.size(),
              name,
              node.get("arrival")
                  .orDefault(StreamSpec.Arrival.POISSON)
                  .asEnum(StreamSpec.Arrival.class),
              node.get("scaled").orDefault(false).asBoolean(),
              decodeRate(node.get("rate").require()),
              Fields.decodeChoice(
                  mix,
                  mix.asList(entry -> Objects.requireNonNull(entries.get(entry))),
                  mix.asList(entry -> entry.get("share").orDefault(1)))));
    }
    return streams;
  }

  private static List<StreamSpec.RatePoint> decodeRate(YamlNode node) {
    List<StreamSpec.RatePoint> points = new ArrayList<>();
    for (YamlNode point : node.asList()) {
      List<YamlNode> pair = point.asList();
      if (pair.size() == 2) {
        double previousS = points.isEmpty() ? 0 : points.getLast().timeS();
        points.add(
            new StreamSpec.RatePoint(
                pair.get(0).asDouble(previousS, 1e9), pair.get(1).asDouble(0, 1e9)));
      } else {
        point.reportError("expected [second, arrivals per second]");
      }
    }
    if (node.asList().size() < 2) {
      node.reportError("expected at least two points, because the rate is zero outside them");
    }
    return List.copyOf(points);
  }

  /**
   * Unless an entry has {@code checkout: true}, the checkouts are the entries with three or more
   * groups of writes in sequence, or else those with the most.
   */
  private Map<YamlNode, StreamSpec.MixEntry> decodeMixEntries(YamlNode section) {
    Map<YamlNode, StreamSpec.MixEntry> entries = new LinkedHashMap<>();
    for (YamlNode stream : section.asList()) {
      stream.get("mix").asList().forEach(node -> entries.put(node, decodeMixEntry(node)));
    }
    if (entries.values().stream().noneMatch(StreamSpec.MixEntry::isCheckout)) {
      var groups = new WriteGroups(endpoints.values(), CHECKOUT_WRITE_GROUP_COUNT);
      int minGroupCount =
          entries.values().stream()
              .mapToInt(entry -> groups.countGroups(entry.requests()))
              .reduce(1, Math::max);
      entries.replaceAll(
          (node, entry) ->
              new StreamSpec.MixEntry(
                  entry.variables(),
                  entry.requests(),
                  entry.slotCount(),
                  !node.get("checkout").isPresent()
                      && groups.countGroups(entry.requests()) >= minGroupCount));
    }
    return entries;
  }

  private StreamSpec.MixEntry decodeMixEntry(YamlNode node) {
    var scope = new Scope(params);
    List.of("t", "seq", "uid").forEach(scope::declareVariable);
    List<Distribution> variables = new ArrayList<>();
    node.get("variables")
        .asMap()
        .forEach(
            (name, variable) -> {
              scope.declareVariable(Fields.checkVariableName(variable, name));
              variables.add(
                  variable.isMap()
                      ? decodeDistribution(variable)
                      : resolveDistribution(variable.asString(), variable));
            });
    List<StreamSpec.Request> requests = new ArrayList<>();
    decodeRequest(node, scope, Duration.ZERO).ifPresent(requests::add);
    for (YamlNode followUp : node.get("follow_ups").asList()) {
      Duration delay = Fields.decodeMilliseconds(followUp.get("after_ms").orDefault(0), 0);
      decodeRequest(followUp, scope, delay).ifPresent(requests::add);
    }
    return new StreamSpec.MixEntry(
        List.copyOf(variables),
        List.copyOf(requests),
        scope.getSlotCount(),
        node.get("checkout").isPresent() && node.get("checkout").asBoolean());
  }

  private Optional<StreamSpec.Request> decodeRequest(YamlNode node, Scope scope, Duration delay) {
    YamlNode arguments = node.get("args");
    EndpointSpec endpoint = Fields.resolveReference(node.get("call"), "endpoint", endpoints);
    if (endpoint == null) {
      return Optional.empty();
    }
    Workload.Service service = services.get(endpoint.service());
    if (service != null && !service.isEntry()) {
      node.get("call").reportError("clients can call only the service with entry: true");
    }
    return Optional.of(
        new StreamSpec.Request(
            endpoint, Fields.decodeArguments(arguments, endpoint.argumentNames(), scope), delay));
  }

  private Distribution resolveDistribution(String name, YamlNode reference) {
    Distribution distribution = distributions.get(name);
    if (distribution != null) {
      return distribution;
    }
    YamlNode node = distributionNodes.get(name);
    if (node == null
        || enclosingMixtures.size() >= MAX_MIXTURE_DEPTH
        || !enclosingMixtures.add(name)) {
      reference.reportError(
          node == null
              ? "unknown distribution"
              : "mixtures form a cycle or nest more than " + MAX_MIXTURE_DEPTH + " deep");
      return Distribution.createUniform(1);
    }
    distribution = decodeDistribution(node);
    enclosingMixtures.remove(name);
    distributions.put(name, distribution);
    return distribution;
  }

  private Distribution decodeDistribution(YamlNode node) {
    Distribution distribution =
        switch (node.get("type").asEnum(DistributionType.class)) {
          case UNIFORM ->
              Distribution.createUniform(Fields.decodeInteger(node.get("size"), params, 1));
          case ZIPF ->
              Distribution.createZipf(
                  Fields.decodeInteger(node.get("size"), params, 1),
                  node.get("s").asDouble(0, 100),
                  node.get("q").orDefault(1).asDouble(1e-9, 1e15));
          case MIXTURE -> decodeMixture(node.get("of").require());
        };
    distribution =
        distribution.withOffset(
            Fields.decodeInteger(node.get("offset").orDefault(0), params, Long.MIN_VALUE));
    YamlNode drift = node.get("drift");
    return drift.isPresent()
        ? distribution.withDrift(
            drift.get("every_s").asDouble(1e-6, 1e9),
            Fields.decodeInteger(drift.get("shift"), params, Long.MIN_VALUE),
            Fields.decodeInteger(drift.get("wrap"), params, 1))
        : distribution;
  }

  private Distribution decodeMixture(YamlNode node) {
    List<Distribution> parts = new ArrayList<>();
    node.asMap().forEach((name, share) -> parts.add(resolveDistribution(name, share)));
    return Distribution.createMixture(Fields.decodeChoice(node, parts, node.asMap().values()));
  }
}
