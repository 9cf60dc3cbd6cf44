package dev.pulsecache.spring;

import dev.pulsecache.runtime.Cordon;
import dev.pulsecache.spring.node.EmbeddedNode;
import java.time.Duration;
import org.springframework.boot.availability.ApplicationAvailability;
import org.springframework.boot.availability.AvailabilityChangeEvent;
import org.springframework.boot.availability.ReadinessState;
import org.springframework.context.ApplicationEventPublisher;

/**
 * Refuses traffic while the instance's zone is drained, so that a load balancer moves its clients.
 */
final class CordonReadiness implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Cordon cordon;
  private final ApplicationAvailability availability;
  private final ApplicationEventPublisher publisher;
  private final Thread thread;

  CordonReadiness(
      EmbeddedNode node,
      ApplicationAvailability availability,
      ApplicationEventPublisher publisher) {
    this.cordon = node.serviceNode.getCordon();
    this.availability = availability;
    this.publisher = publisher;
    thread = Thread.ofVirtual().name("pulse-readiness").start(this::pollStage);
  }

  private void pollStage() {
    try {
      while (true) {
        Thread.sleep(POLL_INTERVAL);
        updateState();
      }
    } catch (InterruptedException _) {
      // The application is closing.
    }
  }

  /** Ends only its own refusal, and not that of the application or of a failed node. */
  private void updateState() {
    AvailabilityChangeEvent<ReadinessState> last =
        availability.getLastChangeEvent(ReadinessState.class);
    if (last == null) {
      return;
    }
    boolean isServing = cordon.getStage() == Cordon.Stage.SERVING;
    boolean isAccepting = last.getState() == ReadinessState.ACCEPTING_TRAFFIC;
    if (isAccepting && !isServing) {
      AvailabilityChangeEvent.publish(publisher, this, ReadinessState.REFUSING_TRAFFIC);
    } else if (!isAccepting && isServing && equals(last.getSource())) {
      AvailabilityChangeEvent.publish(publisher, this, ReadinessState.ACCEPTING_TRAFFIC);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
