package dev.pulsecache.runtime.scheduler;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Creates virtual threads with a custom scheduler. JDK 25 has no public API for that, so it needs
 * {@code --add-opens java.base/java.lang=ALL-UNNAMED}; without the option every thread gets the
 * default scheduler.
 */
final class VirtualThreads {
  private static final boolean IS_OPEN =
      Thread.class.getModule().isOpen("java.lang", VirtualThreads.class.getModule());

  private static final @Nullable MethodHandle NEW_VIRTUAL_THREAD =
      findMethod(
          "java.lang.ThreadBuilders",
          "newVirtualThread",
          MethodType.methodType(
              Thread.class, Executor.class, String.class, int.class, Runnable.class));

  static {
    // The JDK's socket pollers are virtual threads that inherit the scheduler of the thread that
    // initializes this class. A handler's scheduler would queue them behind its endpoint's slices.
    try {
      Class.forName("sun.nio.ch.Poller");
    } catch (ClassNotFoundException e) {
      throw new LinkageError("this JDK lacks sun.nio.ch.Poller; use JDK 25", e);
    }
  }

  private VirtualThreads() {}

  static Thread createThread(Executor scheduler, String name, Runnable task) {
    if (NEW_VIRTUAL_THREAD == null) {
      return Thread.ofVirtual().name(name).unstarted(task);
    }
    try {
      return (Thread) NEW_VIRTUAL_THREAD.invokeExact(scheduler, name, 0, task);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot create virtual thread " + name, e);
    }
  }

  private static @Nullable MethodHandle findMethod(String className, String name, MethodType type) {
    if (!IS_OPEN) {
      return null;
    }
    try {
      Class<?> owner = Class.forName(className);
      return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
          .findStatic(owner, name, type);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(
          "this JDK lacks %s.%s; use JDK 25, or remove --add-opens java.base/java.lang"
              .formatted(className, name),
          e);
    }
  }
}
