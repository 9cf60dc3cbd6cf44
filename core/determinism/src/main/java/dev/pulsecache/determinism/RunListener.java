package dev.pulsecache.determinism;

import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/** What an integration does for a {@link CheckedRun}. The run is suspended during these calls. */
@FunctionalInterface
public interface RunListener {
  /** Receives each violation, repeated ones too, before the application uses the member. */
  void handleViolation(Violation violation);

  /**
   * Precedes each read of a field that is not final, if it is static or if the run does not own
   * {@code owner}. The field's value is checked afterwards.
   *
   * @return whether the integration invalidates the result when the field is assigned
   */
  default boolean trackField(@Nullable Object owner, Field field) {
    return false;
  }

  /**
   * Follows each assignment to a static field, or to a field of an object that the run has not
   * allocated. It requires {@link ApplicationCode#setAssignmentListener}.
   */
  default void handleSharedAssignment(@Nullable Object owner, Field field) {}

  /**
   * Returns whether the integration tracks the state of {@code object}, which a shared field leads
   * to. It must not accept an arbitrary library's object, which may implement a permitted
   * interface.
   */
  default boolean isTracked(Object object) {
    return false;
  }
}
