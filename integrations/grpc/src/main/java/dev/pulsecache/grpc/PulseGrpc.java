package dev.pulsecache.grpc;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.bridge.EmbeddedInstance;
import dev.pulsecache.config.GrpcConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.config.TlsConfig;
import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.determinism.CodePolicy;
import dev.pulsecache.determinism.RegionalDefaults;
import dev.pulsecache.determinism.allowlist.Profile;
import dev.pulsecache.determinism.allowlist.TrustedCalls;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.store.client.BuildIds;
import dev.pulsecache.store.client.StoreClient;
import dev.pulsecache.transport.IoLoop;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannelBuilder;
import io.grpc.ServerBuilder;
import io.grpc.ServerCredentials;
import io.grpc.TlsChannelCredentials;
import io.grpc.TlsServerCredentials.ClientAuth;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * An instance of a cluster inside a grpc-java application. It intercepts the unary methods that
 * have {@code idempotency_level = NO_SIDE_EFFECTS} or that the cluster file lists. All other calls
 * use the application's own channels and servers unchanged. Thread-safe.
 */
public final class PulseGrpc implements AutoCloseable {
  final EmbeddedInstance instance;
  final ServiceNode node;
  final GrpcConfig settings;
  final CodePolicy policy;
  private final AtomicBoolean hasServer = new AtomicBoolean();

  PulseGrpc(EmbeddedInstance instance) {
    this.instance = instance;
    this.node = instance.node();
    this.settings =
        requireNonNullElse(getService(instance.config().service()).grpc(), GrpcConfig.DEFAULT);
    this.policy =
        new CodePolicy(Profile.GRPC, TrustedCalls.parse(Profile.GRPC, settings.trustedCalls()));
    instance.host().addCloseAction(RegionalDefaults.addListener(node::dropResults));
    StoreClient store = StoreClient.fromNode(node);
    store.setBuild(store.createBuild(instance.config().service(), BuildIds.computeClassPathId()));
  }

  /**
   * Starts the instance {@code instanceId} of {@code clusterFile}.
   *
   * @param applicationClass any class of the application. The code of its organization, such as
   *     {@code com.acme}, is checked, and may therefore run in a cached method.
   * @throws InvalidInputException if the file is invalid or has no such instance
   */
  public static PulseGrpc start(Class<?> applicationClass, Path clusterFile, String instanceId)
      throws IOException {
    ApplicationCode.addOrganization(applicationClass);
    var instance = EmbeddedInstance.start(clusterFile, instanceId, "instanceId");
    try {
      return new PulseGrpc(instance);
    } catch (RuntimeException e) {
      instance.host().close();
      throw e;
    }
  }

  /**
   * Returns a builder of a server that caches, and that other instances call over links. It takes
   * no existing builder, because a call on a link would skip the interceptors of that.
   *
   * @throws IllegalStateException if this instance has a server already
   */
  public ServerBuilder<?> newServerBuilder(SocketAddress address, ServerCredentials credentials) {
    if (hasServer.getAndSet(true)) {
      throw new IllegalStateException(
          "the instance " + instance.config().id() + " has a server already");
    }
    return new CachingServerBuilder(this, address, credentials);
  }

  /**
   * Returns a builder of channels to {@code service}, whose cacheable calls hit in this process.
   *
   * @param service the callee's name in the cluster file
   * @param target the address for plain calls, as in {@link Grpc#newChannelBuilder}
   * @throws InvalidInputException if the cluster file has no such service, or {@code credentials}
   *     could add metadata, which no key would have
   */
  public ManagedChannelBuilder<?> newChannelBuilder(
      String service, String target, ChannelCredentials credentials) {
    if (!isTransportOnly(credentials)) {
      throw new InvalidInputException(
          "credentials: expected InsecureChannelCredentials or TlsChannelCredentials, not %s; set call credentials on the stub"
              .formatted(credentials.getClass().getSimpleName()));
    }
    return new CachingChannelBuilder(
        this, getService(service).name(), Grpc.newChannelBuilder(target, credentials));
  }

  /**
   * Returns the context through which the current method reads the store or PostgreSQL. In a
   * cacheable method, each read becomes a dependency of the response.
   */
  public ReadContext getReadContext() {
    MethodRun run = MethodRun.findCurrent();
    return run == null ? createWriteContext() : run.context;
  }

  /** Returns a context for a method that writes. It is valid for one {@code request_timeout}. */
  public WriteContext createWriteContext() {
    return node.createClientContext(/* traceContext= */ null);
  }

  /**
   * Returns a future that fails if the instance has stopped itself, as when it runs out of memory.
   * The process should then exit.
   */
  public CompletableFuture<Void> getTermination() {
    return node.getTermination();
  }

  /**
   * Lets the callers move to other instances, so that no write waits for a lease, and stops. It
   * first waits for the server's running calls, for at most {@code request_timeout}.
   */
  @Override
  public void close() {
    try {
      node.drain().join();
    } finally {
      instance.host().close();
    }
  }

  static boolean isTransportOnly(ChannelCredentials credentials) {
    return credentials instanceof InsecureChannelCredentials
        || credentials instanceof TlsChannelCredentials;
  }

  /** A link never checks a caller against the authorities of the application's own server. */
  void checkClientAuthentication(ClientAuth clientAuth, BuilderOptions options) {
    TlsConfig tls = node.getConfig().security().tls();
    boolean authenticatesLinks = tls != null && !tls.acceptsPlaintext();
    if (clientAuth == ClientAuth.REQUIRE
        && !(settings.trustsClusterCertificates() && authenticatesLinks)) {
      options.addUnsupportedOption(
          "its check of client certificates (to accept those of the cluster, set"
              + " grpc.trust_cluster_certificates, and security.tls with the mode require)");
    }
  }

  IoLoop getLoop() {
    return instance.host().getLoop();
  }

  private ServiceConfig getService(String name) {
    ServiceConfig service = node.getConfig().services().get(name);
    if (service == null) {
      throw new InvalidInputException(
          "service: expected one of %s in the cluster file, not \"%s\""
              .formatted(node.getConfig().services().keySet(), name));
    }
    return service;
  }
}
