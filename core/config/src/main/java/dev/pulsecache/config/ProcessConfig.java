package dev.pulsecache.config;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One operating-system process of a cluster. */
public sealed interface ProcessConfig permits InstanceConfig, ReplicaConfig {
  /** Unique in the cluster. */
  String id();

  /** Where callers open links. */
  Address linkAddress();

  /** Where {@code /healthz}, {@code /readyz} and {@code /metrics} are served. */
  Address adminAddress();

  /** The availability zone; null if the cluster uses none. */
  @Nullable String zone();

  /** Returns every address on which the process listens. */
  List<Address> getAddresses();
}
