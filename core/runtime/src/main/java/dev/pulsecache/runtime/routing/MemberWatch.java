package dev.pulsecache.runtime.routing;

import dev.pulsecache.config.DiscoveryConfig;
import dev.pulsecache.runtime.integration.MemberProvider;
import dev.pulsecache.runtime.integration.MemberProvider.Member;
import dev.pulsecache.transport.IoLoop;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest members of one discovered service. Event loop only, except for the listener's methods.
 *
 * <p>An instance gets calls from the time at which it is first ready, or while no instance is. It
 * then keeps them until the source drops it: callers judge its health sooner than an orchestrator,
 * and a draining instance, which is not ready, must stay linked while its results move.
 */
final class MemberWatch implements MemberProvider.Listener {
  private static final Logger logger = LoggerFactory.getLogger(MemberWatch.class);

  final DiscoveryConfig discovery;

  private final IoLoop loop;
  private final String service;
  private final Runnable changeListener;
  private final MemberProvider.Watch watch;
  private @Nullable List<Member> members;
  private Set<Identity> admittedMembers = Set.of();
  private boolean hasFailed;

  private record Identity(@Nullable String id, String host) {
    Identity(Member member) {
      this(member.id(), member.host());
    }
  }

  /** {@code changeListener} runs on {@code loop} after each list and each failure. */
  MemberWatch(
      IoLoop loop,
      MemberProvider provider,
      String service,
      DiscoveryConfig discovery,
      Runnable changeListener) {
    this.loop = loop;
    this.service = service;
    this.discovery = discovery;
    this.changeListener = changeListener;
    this.watch = provider.watchMembers(service, discovery.source(), this);
  }

  @Override
  public void handleMembers(List<Member> newMembers) {
    loop.execute(
        () -> {
          members = newMembers;
          admittedMembers =
              newMembers.stream()
                  .filter(
                      member -> member.state() == MemberProvider.State.READY || isAdmitted(member))
                  .map(Identity::new)
                  .collect(Collectors.toSet());
          hasFailed = false;
          changeListener.run();
        });
  }

  @Override
  public void handleFailure(IOException cause) {
    loop.execute(
        () -> {
          if (!hasFailed) {
            logger.warn("Cannot find the instances of service {}: {}", service, cause.getMessage());
          }
          hasFailed = true;
          changeListener.run();
        });
  }

  /** Returns whether the source has answered, with a list or with a failure. */
  boolean hasResult() {
    return members != null || hasFailed;
  }

  /** Returns the latest list, or null before the first. */
  @Nullable List<Member> findMembers() {
    return members;
  }

  /** Returns whether {@code member}, of the latest list, should get calls. */
  boolean isCallable(Member member) {
    return admittedMembers.isEmpty() || isAdmitted(member);
  }

  private boolean isAdmitted(Member member) {
    return admittedMembers.contains(new Identity(member));
  }

  /** Thread-safe. */
  void close() {
    watch.close();
  }
}
