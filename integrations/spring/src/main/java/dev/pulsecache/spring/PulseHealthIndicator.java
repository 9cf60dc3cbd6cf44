package dev.pulsecache.spring;

import dev.pulsecache.postgres.PostgresTracker;
import dev.pulsecache.spring.node.EmbeddedNode;
import dev.pulsecache.spring.tracking.Agent;
import java.util.Optional;
import org.springframework.boot.health.contributor.Health;
import org.springframework.boot.health.contributor.HealthIndicator;

/** The health component {@code pulse}, which is down while commits or calls are bound to fail. */
record PulseHealthIndicator(EmbeddedNode node) implements HealthIndicator {
  @Override
  public Health health() {
    Optional<String> problem =
        Optional.ofNullable(node.findFailure())
            .map(failure -> "the node has failed: " + failure)
            .or(
                () ->
                    Optional.ofNullable(node.findTracker()).flatMap(PostgresTracker::findProblem));
    Health.Builder health =
        problem.map(text -> Health.down().withDetail("problem", text)).orElseGet(Health::up);
    if (Agent.getFailure() != null) {
      health.withDetail("agent", Agent.getFailure());
    }
    return health.build();
  }
}
