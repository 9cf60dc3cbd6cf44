package dev.pulsecache.kubernetes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.DiscoveryConfig.KubernetesService;
import dev.pulsecache.runtime.integration.MemberProvider;
import dev.pulsecache.runtime.integration.MemberProvider.Member;
import dev.pulsecache.runtime.integration.MemberProvider.State;
import io.fabric8.kubernetes.api.model.discovery.v1.Endpoint;
import io.fabric8.kubernetes.api.model.discovery.v1.EndpointBuilder;
import io.fabric8.kubernetes.api.model.discovery.v1.EndpointConditions;
import io.fabric8.kubernetes.api.model.discovery.v1.EndpointSlice;
import io.fabric8.kubernetes.api.model.discovery.v1.EndpointSliceBuilder;
import io.fabric8.kubernetes.client.Config;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.KubernetesClientBuilder;
import io.fabric8.kubernetes.client.dsl.NonDeletingOperation;
import io.fabric8.kubernetes.client.server.mock.KubernetesMixedDispatcher;
import io.fabric8.kubernetes.client.server.mock.KubernetesMockServer;
import io.fabric8.mockwebserver.Context;
import io.fabric8.mockwebserver.MockWebServer;
import io.fabric8.mockwebserver.ServerRequest;
import io.fabric8.mockwebserver.ServerResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every client has the mock server's address, and none reads the machine's configuration. */
class KubernetesProviderTest implements MemberProvider.Listener {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final List<List<Member>> reports = new CopyOnWriteArrayList<>();
  private final List<IOException> failures = new CopyOnWriteArrayList<>();
  private KubernetesMockServer server;
  private KubernetesClient client;

  @BeforeEach
  void startServer() {
    Map<ServerRequest, Queue<ServerResponse>> responses = new HashMap<>();
    server =
        new KubernetesMockServer(
            new Context(),
            new MockWebServer(),
            responses,
            new KubernetesMixedDispatcher(responses),
            false);
    server.init(InetAddress.getLoopbackAddress(), 0);
    client = new KubernetesClientBuilder().withConfig(createConfig()).build();
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.destroy();
  }

  @Test
  void firstReportMergesAllSlicesOfTheService() {
    applySlice(
        "a",
        "members",
        "IPv4",
        createEndpoint("pod-0", "192.0.2.9", true, true),
        createEndpoint("pod-1", "192.0.2.1", false, false));
    applySlice("b", "members", "IPv6", createEndpoint("pod-1", "2001:db8::1", false, false));
    applySlice("c", "members", "IPv4", createEndpoint("pod-0", "192.0.2.2", true, false));
    applySlice("d", "members", "IPv4");
    applySlice("e", "other", "IPv4", createEndpoint("pod-2", "192.0.2.3", true, false));

    try (var _ = startWatch()) {
      await().atMost(TIMEOUT).until(() -> !reports.isEmpty());
    }

    assertThat(reports.getFirst())
        .containsExactly(
            new Member("prices-pod-0", "192.0.2.2", "east", State.READY),
            new Member("prices-pod-1", "192.0.2.1", "east", State.UNREADY));
  }

  @Test
  void terminatingPodStaysUntilItLeavesItsSlice() {
    try (var _ = startWatch()) {
      awaitMembers();
      applySlice("a", "members", "IPv4", createEndpoint("pod-0", "192.0.2.1", true, false));
      awaitMembers(new Member("prices-pod-0", "192.0.2.1", "east", State.READY));
      applySlice("a", "members", "IPv4", createEndpoint("pod-0", "192.0.2.1", true, true));
      awaitMembers(new Member("prices-pod-0", "192.0.2.1", "east", State.TERMINATING));
      client.resources(EndpointSlice.class).inNamespace("shop").withName("a").delete();
      awaitMembers();
    }
  }

  @Test
  void refusedListingIsReportedAndRepeated() {
    applySlice("a", "members", "IPv4", createEndpoint("pod-0", "192.0.2.1", true, false));
    server
        .expect()
        .get()
        .withPath(
            "/apis/discovery.k8s.io/v1/namespaces/shop/endpointslices?labelSelector=kubernetes.io%2Fservice-name%3Dmembers&resourceVersion=0")
        .andReturn(403, "injected")
        .once();

    try (var _ = startWatch()) {
      awaitMembers(new Member("prices-pod-0", "192.0.2.1", "east", State.READY));
    }

    assertThat(reports).doesNotContain(List.of());
    assertThat(failures.getFirst()).hasMessageContaining("shop/members");
  }

  /** The informer replaces a silent watch within the timeout that it requests. */
  @Test
  void watchTimesOutWithinAMinute() throws InterruptedException {
    Matcher timeoutS = Pattern.compile("timeoutSeconds=(\\d+)").matcher("");
    try (var _ = startWatch()) {
      do {
        timeoutS.reset(server.takeRequest(TIMEOUT.toSeconds(), TimeUnit.SECONDS).getPath());
      } while (!timeoutS.find());
    }

    assertThat(Integer.parseInt(timeoutS.group(1))).isLessThanOrEqualTo(60);
  }

  @Override
  public void handleMembers(List<Member> members) {
    reports.add(members);
  }

  @Override
  public void handleFailure(IOException cause) {
    failures.add(cause);
  }

  private Config createConfig() {
    Config config = Config.empty();
    config.setMasterUrl("http://127.0.0.1:" + server.getPort() + "/");
    return config;
  }

  private MemberProvider.Watch startWatch() {
    MemberProvider.Watch watch =
        new KubernetesProvider(this::createConfig)
            .watchMembers("prices", new KubernetesService("shop", "members"), this);
    return () -> {
      try (watch) {
        awaitWatchEvent();
      }
    };
  }

  /** The mock server may fail to stop while a watch is still connecting. */
  private void awaitWatchEvent() {
    await().atMost(TIMEOUT).until(() -> !reports.isEmpty());
    applySlice("last", "members", "IPv4", createEndpoint("last", "192.0.2.99", true, false));
    var member = new Member("prices-last", "192.0.2.99", "east", State.READY);
    await().atMost(TIMEOUT).until(() -> reports.getLast().contains(member));
  }

  private void awaitMembers(Member... expected) {
    await()
        .atMost(TIMEOUT)
        .until(() -> !reports.isEmpty() && reports.getLast().equals(List.of(expected)));
  }

  private void applySlice(String name, String service, String addressType, Endpoint... endpoints) {
    EndpointSlice slice =
        new EndpointSliceBuilder()
            .withNewMetadata()
            .withName(name)
            .withNamespace("shop")
            .addToLabels("kubernetes.io/service-name", service)
            .endMetadata()
            .withAddressType(addressType)
            .withEndpoints(endpoints)
            .build();
    client.resource(slice).createOr(NonDeletingOperation::update);
  }

  private static Endpoint createEndpoint(
      String pod, String address, boolean isServing, boolean isTerminating) {
    return new EndpointBuilder()
        .withAddresses(address)
        .withZone("east")
        .withConditions(new EndpointConditions(/* ready= */ true, isServing, isTerminating))
        .withNewTargetRef()
        .withKind("Pod")
        .withName(pod)
        .endTargetRef()
        .build();
  }
}
