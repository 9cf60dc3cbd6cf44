package dev.pulsecache.spring;

/**
 * How the application has used its {@link Thread} object outside cacheable methods, where it may
 * have bound a tenant to it. Lasts for a request or a task, or else as long as the thread, to which
 * it is confined.
 */
final class ThreadIdentity {
  private static final ThreadLocal<ThreadIdentity> OUTSIDE_REQUESTS =
      ThreadLocal.withInitial(ThreadIdentity::new);

  private boolean isRead;
  private boolean isModified;

  static void recordUse(boolean isWrite) {
    ThreadState state = ThreadState.find();
    if (state == null || !state.scope.isInMethod) {
      ThreadIdentity identity = state == null ? OUTSIDE_REQUESTS.get() : state.identity;
      identity.isRead = true;
      identity.isModified |= isWrite;
    }
  }

  static void clearUses() {
    OUTSIDE_REQUESTS.remove();
  }

  /**
   * Returns whether a method with {@code reads} may find what its caller has bound to the current
   * thread. A key that is computed from a thread cannot be recognized, so any mutable state counts.
   */
  static boolean mayBeInput(ThreadState state, FieldReads reads) {
    return reads.readsCurrentThread
        && (state.identity.mayHaveBinding(reads) || OUTSIDE_REQUESTS.get().mayHaveBinding(reads));
  }

  private boolean mayHaveBinding(FieldReads reads) {
    return isModified || (isRead && reads.findLocalField() != null);
  }
}
