package dev.pulsecache.config;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The settings of a cluster file that one process reads when it starts, and does not reload. */
final class StartupSettings {
  private final String processId;
  private final Map<String, @Nullable Object> valuesByField;

  StartupSettings(ClusterConfig config, String processId) {
    this.processId = processId;
    this.valuesByField = collectValues(config, processId);
  }

  /** Returns the fields that differ in {@code config}. It omits added and removed services. */
  List<String> listChangedFields(ClusterConfig config) {
    Map<String, @Nullable Object> newValues = collectValues(config, processId);
    return valuesByField.keySet().stream()
        .filter(newValues::containsKey)
        .filter(field -> !Objects.equals(valuesByField.get(field), newValues.get(field)))
        .toList();
  }

  private static Map<String, @Nullable Object> collectValues(
      ClusterConfig config, String processId) {
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    values.put("application", config.application());
    for (ServiceConfig service : config.services().values()) {
      values.put("services." + service.name() + ".entry", service.entry());
      values.put("services." + service.name() + ".sidecar", service.sidecar());
      values.put("services." + service.name() + ".grpc", service.grpc());
    }
    values.put("store.sync_record_directory", config.store().syncRecordDirectory());
    values.put("store.allow_creation", config.store().creation());
    values.put("trusted_result_lifetime", config.trustedResultLifetime());
    values.put("early_cutoff", config.earlyCutoffEnabled());
    values.put("memory", config.memory());
    values.put("request_timeout", config.requestTimeout());
    values.put("lease", config.lease());
    values.put("security", config.security());
    values.put("jvm_options", config.jvmOptions());
    config
        .findProcess(processId)
        .ifPresent(
            process -> values.put("the addresses, zone or directory of " + processId, process));
    return values;
  }
}
