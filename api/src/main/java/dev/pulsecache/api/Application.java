package dev.pulsecache.api;

/**
 * The services of a cluster. The cluster file names one implementation, which needs a public
 * constructor without parameters. Every process, store replicas included, calls {@link #register}
 * once at start-up and keeps what belongs to its own role.
 */
@FunctionalInterface
public interface Application {
  void register(Registry registry);
}
