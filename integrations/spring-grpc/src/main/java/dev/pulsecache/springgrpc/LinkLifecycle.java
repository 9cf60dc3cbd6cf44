package dev.pulsecache.springgrpc;

import dev.pulsecache.bridge.EmbeddedInstance;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.springframework.context.SmartLifecycle;
import org.springframework.core.env.Environment;

/** Listens for links and drains them, which the starter does only beside a web server. */
final class LinkLifecycle implements SmartLifecycle {
  private final EmbeddedInstance instance;
  private final Environment environment;
  private volatile boolean isStopping;
  private volatile boolean isListening;

  LinkLifecycle(EmbeddedInstance instance, Environment environment) {
    this.instance = instance;
    this.environment = environment;
  }

  @Override
  public void start() {
    if (environment.containsProperty("local.server.port")) {
      return;
    }
    try {
      instance.node().listen(instance.config().linkAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    isListening = true;
  }

  @Override
  public void stop() {
    isStopping = true;
    instance.node().drain().join();
  }

  @Override
  public void stop(Runnable callback) {
    isStopping = true;
    var _ = instance.node().drain().thenRun(callback);
  }

  /** Spring stops only a running bean, so an unready instance must count as running. */
  @Override
  public boolean isRunning() {
    return isListening && !isStopping && !instance.node().getTermination().isDone();
  }

  /** A drained node cannot start again. */
  @Override
  public boolean isPauseable() {
    return false;
  }
}
