package dev.pulsecache.runtime.discovery;

import dev.pulsecache.runtime.integration.MemberProvider;
import dev.pulsecache.runtime.integration.MemberProvider.Member;
import dev.pulsecache.transport.GuardedTask;
import java.io.IOException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Polls a DNS name on its own thread. Each address is one member, without an id or a zone. */
final class DnsWatch implements MemberProvider.Watch {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** A name server that is starting may briefly deny a name, which must not stop all traffic. */
  private static final int EMPTY_LOOKUPS_BEFORE_REMOVAL = 5;

  private final String name;
  private final NameResolver resolver;
  private final MemberProvider.Listener listener;
  private final Thread thread;
  private int emptyLookupCount;
  private volatile boolean isClosed;

  DnsWatch(String name, NameResolver resolver, MemberProvider.Listener listener) {
    this.name = name;
    this.resolver = resolver;
    this.listener = listener;
    thread =
        GuardedTask.startPolling(
            "pulse-dns-" + name, this::pollName, POLL_INTERVAL, () -> isClosed);
  }

  private void pollName() {
    try {
      List<Member> members =
          resolver.resolve(name).stream()
              .distinct()
              .map(
                  address ->
                      new Member(null, address.getHostAddress(), null, MemberProvider.State.READY))
              .toList();
      emptyLookupCount = members.isEmpty() ? emptyLookupCount + 1 : 0;
      if (members.isEmpty() && emptyLookupCount < EMPTY_LOOKUPS_BEFORE_REMOVAL) {
        throw new UnknownHostException("The name " + name + " has no address");
      }
      listener.handleMembers(members);
    } catch (IOException e) {
      listener.handleFailure(e);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
  }
}
