package dev.pulsecache.store;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.GrantorLink;
import dev.pulsecache.runtime.handler.ResponsePacer;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.store.state.WriteReply;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.LinkListener;
import org.jspecify.annotations.Nullable;

/**
 * A link from a service instance. It redirects requests until the replica leads; from then on it
 * belongs to that one term, and closes with it (R10).
 */
final class ClientLink implements LinkListener {
  private final Replica replica;
  private final Shard shard;
  private final Link link;
  private final ResponsePacer pacer;
  private @Nullable Attachment attachment;

  // A holder sends these only once before its first lease, so a follower keeps them.
  private Frame.@Nullable Identify identity;
  private Frame.@Nullable ClockSample clockSample;

  private record Attachment(LeaderTerm term, GrantorLink protocolLink) {}

  ClientLink(Replica replica, Shard shard, Link link, ResponsePacer pacer) {
    this.pacer = pacer;
    this.replica = replica;
    this.shard = shard;
    this.link = link;
  }

  void attachToTerm(LeaderTerm term) {
    if (attachment == null) {
      attachment = new Attachment(term, term.manager.openGrantorLink(link, link.getPeerId()));
      if (identity != null) {
        attachment.protocolLink.receive(identity);
      }
      if (clockSample != null) {
        // Like a sample that was delayed in the network, it can only shorten a lease.
        attachment.protocolLink.receive(clockSample);
      }
    }
  }

  @Override
  public void onFrame(Frame frame) {
    if (frame instanceof Frame.Request request) {
      if (attachment != null) {
        attachment.protocolLink.receiveClockSample(request);
      }
      if (replica.queueDelay.isQueueing()) {
        link.send(new Frame.Congestion(request.requestId(), replica.queueDelay.getSourceId()));
      }
      handleRequest(request);
    } else if (frame instanceof Frame.Ping) {
      link.send(new Frame.Pong());
    } else if (attachment != null && frame instanceof Frame.Reclaim reclaim) {
      attachment.term.handleReclaim(attachment.protocolLink, reclaim);
    } else if (attachment != null) {
      attachment.protocolLink.receive(frame);
    } else if (frame instanceof Frame.Identify identify) {
      identity = identify;
    } else if (frame instanceof Frame.ClockSample sample) {
      clockSample = sample;
    }
  }

  private void handleRequest(Frame.Request request) {
    long requestId = request.requestId();
    String endpoint = request.key().getEndpoint();
    boolean isGet = endpoint.equals(shard.getValueEndpoint());
    boolean isScan = endpoint.equals(shard.getScanEndpoint());
    if (endpoint.equals(shard.getLayoutEndpoint())) {
      replica.handleLayoutQuery(request.key().getArgument(), reply -> sendReply(requestId, reply));
    } else if (!isGet && !isScan && !endpoint.equals(shard.getWriteEndpoint())) {
      String message = "this replica serves " + shard + "; check store.shards in the cluster file";
      sendReply(requestId, WriteReply.createError(Status.UNKNOWN_ENDPOINT, message));
    } else if (attachment == null) {
      sendReply(requestId, WriteReply.createError(Status.NOT_LEADER, replica.getRedirectHint()));
    } else if (Shard.isProbe(request)) {
      // A read would register the link, and a successor's writes would wait for it (R10).
      Status status = attachment.term.isServing() ? Status.OK : Status.NOT_LEADER;
      sendReply(requestId, new WriteReply(status, new byte[0]));
    } else if (isGet || isScan) {
      boolean isSheddable =
          request.criticalityRank() == 0 && replica.queueDelay.isSheddable(request);
      attachment.term.reads.submitRead(
          attachment.protocolLink, pacer, request, isScan, isSheddable);
    } else {
      attachment.term.handleWrite(request, reply -> sendReply(requestId, reply));
    }
  }

  private void sendReply(long requestId, WriteReply reply) {
    UnsavedReason reason =
        reply.status().isCacheable() ? UnsavedReason.NOT_REQUESTED : UnsavedReason.ERROR;
    link.send(new Frame.UnsavedResponse(requestId, reply.status(), reply.body(), reason));
  }

  @Override
  public void onClosed(String reason) {
    replica.removeLink(this);
    if (attachment != null) {
      attachment.protocolLink.onClosed();
    }
  }
}
