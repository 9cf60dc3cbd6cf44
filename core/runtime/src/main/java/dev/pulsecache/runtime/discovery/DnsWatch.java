package dev.pulsecache.runtime.discovery;

import dev.pulsecache.runtime.integration.MemberProvider;
import dev.pulsecache.runtime.integration.MemberProvider.Member;
import dev.pulsecache.transport.GuardedTask;
import java.io.IOException;
import java.net.InetAddress;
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
  private final DnsAnswerMerger merger = new DnsAnswerMerger();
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
      List<String> answer =
          resolver.resolve(name).stream().map(InetAddress::getHostAddress).distinct().toList();
      emptyLookupCount = answer.isEmpty() ? emptyLookupCount + 1 : 0;
      if (answer.isEmpty() && emptyLookupCount < EMPTY_LOOKUPS_BEFORE_REMOVAL) {
        throw new UnknownHostException("The name " + name + " has no address");
      }
      listener.handleMembers(
          merger.mergeAnswer(answer).stream()
              .map(address -> new Member(null, address, null, MemberProvider.State.READY))
              .toList());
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
