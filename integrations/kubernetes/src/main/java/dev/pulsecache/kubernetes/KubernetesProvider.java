package dev.pulsecache.kubernetes;

import dev.pulsecache.config.DiscoveryConfig;
import dev.pulsecache.config.DiscoveryConfig.KubernetesService;
import dev.pulsecache.runtime.integration.MemberProvider;
import io.fabric8.kubernetes.client.Config;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.KubernetesClientBuilder;
import io.fabric8.kubernetes.client.jdkhttp.JdkHttpClientFactory;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Watches Kubernetes Services through one client, which the first watch creates. Thread-safe. */
public final class KubernetesProvider implements MemberProvider {
  private final Supplier<Config> configSupplier;
  private @Nullable KubernetesClient client;

  /** Uses the current context of the kubeconfig, or else the pod's service account. */
  public KubernetesProvider() {
    this(() -> Config.autoConfigure(/* context= */ null));
  }

  KubernetesProvider(Supplier<Config> configSupplier) {
    this.configSupplier = configSupplier;
  }

  @Override
  public Watch watchMembers(String service, DiscoveryConfig.Source source, Listener listener) {
    return SliceWatch.start(this::getClient, service, (KubernetesService) source, listener);
  }

  private synchronized KubernetesClient getClient() {
    if (client == null) {
      Config config = configSupplier.get();
      // The informers retry. A request's own retries would delay the report of a failure.
      config.setRequestRetryBackoffLimit(0);
      client =
          new KubernetesClientBuilder()
              .withConfig(config)
              .withHttpClientFactory(new JdkHttpClientFactory())
              .build();
    }
    return client;
  }
}
