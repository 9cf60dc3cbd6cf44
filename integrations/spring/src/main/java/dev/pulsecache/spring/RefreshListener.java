package dev.pulsecache.spring;

import dev.pulsecache.spring.client.Credentials;
import dev.pulsecache.spring.node.EmbeddedNode;
import dev.pulsecache.spring.shared.SharedField;
import java.util.Set;
import org.springframework.context.ApplicationEvent;
import org.springframework.context.event.SmartApplicationListener;

/**
 * Drops every result, including those being computed and those at callers, after Spring Cloud has
 * changed the application's configuration.
 */
record RefreshListener(EmbeddedNode node, Credentials credentials)
    implements SmartApplicationListener {
  private static final Set<String> EVENT_NAMES =
      Set.of(
          "org.springframework.cloud.context.environment.EnvironmentChangeEvent",
          "org.springframework.cloud.context.scope.refresh.RefreshScopeRefreshedEvent");

  @Override
  public boolean supportsEventType(Class<? extends ApplicationEvent> type) {
    return EVENT_NAMES.contains(type.getName());
  }

  @Override
  public void onApplicationEvent(ApplicationEvent event) {
    credentials.reloadConfiguration();
    SharedField.forgetRevocations();
    node.dropResults();
  }
}
