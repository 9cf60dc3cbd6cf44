package dev.pulsecache.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.LinkListener;
import dev.pulsecache.transport.Transport;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Connects clients that cannot reach the leader to it, through this follower. Event loop only.
 *
 * <p>The first relay call on a link opens a link to the leader for that client alone. From then on
 * frames pass in order and unchanged, and either link closes with the other. The two ends see one
 * link with a longer delay, so grants and leases need no rule of their own.
 */
final class Relays {
  private final Transport transport;
  private final Replica replica;
  private final PeerReachability peers;
  private final List<Relay> openRelays = new ArrayList<>();

  Relays(Transport transport, Replica replica, PeerReachability peers) {
    this.transport = transport;
    this.replica = replica;
    this.peers = peers;
  }

  LinkListener acceptLink(Link link) {
    return new ClientListener(link, replica.acceptLink(link));
  }

  /** Closes the relays to a former leader, which cannot do so itself while it is paused. */
  void tick() {
    for (Relay relay : openRelays) {
      if (!relay.leaderId.equals(replica.getLeaderHint())) {
        relay.leaderLink.close("the leader has changed");
      }
    }
  }

  private final class ClientListener implements LinkListener {
    private final Link link;
    private final LinkListener local;

    /** The latest frame of each type that the leader needs although it preceded the relay. */
    private final Map<Class<?>, Frame> openingFrames = new LinkedHashMap<>(2);

    private @Nullable Relay relay;

    ClientListener(Link link, LinkListener local) {
      this.link = link;
      this.local = local;
    }

    @Override
    public void onFrame(Frame frame) {
      if (frame instanceof Frame.Request request) {
        handleRequest(request);
      } else if (relay != null) {
        relay.leaderLink.send(frame);
      } else {
        if (frame instanceof Frame.Identify || frame instanceof Frame.ClockSample) {
          openingFrames.put(frame.getClass(), frame);
        }
        local.onFrame(frame);
      }
    }

    private void handleRequest(Frame.Request request) {
      CallKey call = Shard.findRelayedCall(request.key());
      if (call != null) {
        relayRequest(
            new Frame.Request(
                request.requestId(),
                request.kind(),
                call,
                request.timeoutNs(),
                request.traceContext(),
                request.clockSample(),
                request.criticalityRank()));
      } else if (relay == null) {
        local.onFrame(request);
      } else {
        byte[] hint = replica.getRedirectHint().getBytes(UTF_8);
        link.send(
            new Frame.UnsavedResponse(
                request.requestId(), Status.NOT_LEADER, hint, UnsavedReason.ERROR));
      }
    }

    private void relayRequest(Frame.Request request) {
      if (relay == null) {
        String leaderId = replica.getLeaderHint();
        InetSocketAddress address = peers.findAddress(leaderId);
        if (address == null || replica.isLeader()) {
          local.onFrame(request);
          return;
        }
        // A link has one grantor, so this replica must never serve it in a later term.
        local.onClosed("the link is relayed");
        relay = new Relay(leaderId, address, link);
        openRelays.add(relay);
        openingFrames.values().forEach(relay.leaderLink::send);
      }
      relay.leaderLink.send(request);
    }

    @Override
    public void onClosed(String reason) {
      if (relay == null) {
        local.onClosed(reason);
      } else {
        relay.leaderLink.close("the client's link closed: " + reason);
      }
    }
  }

  private final class Relay implements LinkListener {
    final String leaderId;
    final Link leaderLink;
    private final Link clientLink;

    Relay(String leaderId, InetSocketAddress address, Link clientLink) {
      this.leaderId = leaderId;
      this.clientLink = clientLink;
      this.leaderLink = transport.connect(address, leaderId, this);
    }

    @Override
    public void onFrame(Frame frame) {
      clientLink.send(frame);
    }

    @Override
    public void onClosed(String reason) {
      openRelays.remove(this);
      if (leaderLink.wasEstablished()) {
        peers.recordRelaySuccess(leaderId);
      } else if (clientLink.isOpen()
          && leaderId.equals(replica.getRedirectHint())
          && peers.recordRelayFailure(leaderId)) {
        replica.forceElection();
      }
      clientLink.close("the relay to " + leaderId + " closed: " + reason);
    }
  }
}
