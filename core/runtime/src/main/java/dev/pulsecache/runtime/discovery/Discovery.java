package dev.pulsecache.runtime.discovery;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.config.DiscoveryConfig;
import dev.pulsecache.config.DiscoveryConfig.DnsName;
import dev.pulsecache.config.DiscoveryConfig.KubernetesService;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.runtime.integration.MemberProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Passes each source to its provider. Thread-safe. */
public final class Discovery implements MemberProvider {
  public static final Discovery SYSTEM = new Discovery(NameResolver.SYSTEM);

  private final NameResolver resolver;

  public Discovery(NameResolver resolver) {
    this.resolver = resolver;
  }

  @Override
  public Watch watchMembers(String service, DiscoveryConfig.Source source, Listener listener) {
    return switch (source) {
      case DnsName(String name) -> new DnsWatch(name, resolver, listener);
      case KubernetesService _ ->
          KubernetesHolder.PROVIDER
              .orElseThrow(
                  () ->
                      new InvalidInputException(
                          "services.%s.kubernetes needs pulse-kubernetes on the class path"
                              .formatted(service)))
              .watchMembers(service, source, listener);
    };
  }

  /**
   * Returns the listed instances of {@code service}, or looks them up, which blocks. A DNS name
   * without an address stands for itself, and shows as an instance that does not answer.
   *
   * @throws UncheckedIOException if another source gives no list
   */
  public List<InstanceConfig> resolveInstances(ServiceConfig service) {
    DiscoveryConfig discovery = service.discovery();
    if (discovery == null) {
      return service.instances();
    }
    return fetchMembers(service.name(), discovery.source()).stream()
        .map(
            member ->
                discovery.createInstance(
                    requireNonNullElse(member.id(), member.host() + ":" + discovery.linkPort()),
                    service.name(),
                    member.host(),
                    member.zone()))
        .toList();
  }

  private List<Member> fetchMembers(String service, DiscoveryConfig.Source source) {
    var firstResult = new CompletableFuture<List<Member>>();
    var listener =
        new Listener() {
          @Override
          public void handleMembers(List<Member> members) {
            firstResult.complete(members);
          }

          @Override
          public void handleFailure(IOException cause) {
            firstResult.completeExceptionally(cause);
          }
        };
    try (Watch _ = watchMembers(service, source, listener)) {
      return firstResult.join();
    } catch (CompletionException e) {
      if (source instanceof DnsName(String name)) {
        return List.of(new Member(null, name, null, State.UNREADY));
      }
      throw new UncheckedIOException((IOException) firstResult.exceptionNow());
    }
  }

  /** A process whose cluster file names no Kubernetes Service loads none of the client library. */
  private static final class KubernetesHolder {
    static final Optional<MemberProvider> PROVIDER =
        ServiceLoader.load(MemberProvider.class, Discovery.class.getClassLoader()).findFirst();
  }
}
