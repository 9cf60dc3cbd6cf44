package dev.pulsecache.spring;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A static field, a field of a bean or of an enum constant, or one of the {@link SharedSettings},
 * that a run has read. Thread-safe.
 *
 * <p>The identity of a snapshot is the field's version: once a change has been seen, the earlier
 * snapshot never becomes current again. A local hit checks that version. A caller's hit cannot, so
 * callers get only results whose fields change by assignment alone, and an assignment revokes them.
 */
final class SharedField {
  private static final Set<SharedField> revokedFields = ConcurrentHashMap.newKeySet();

  /** Returns the current value. */
  interface Getter {
    @Nullable Object getValue() throws IllegalAccessException;
  }

  private final String name;
  private final Getter getter;
  private final StateReader reader;

  /** This field with the state inside the objects of libraries, or null if this is that view. */
  private final @Nullable SharedField libraryView;

  /** Whether {@link #handleWrite} follows every assignment. */
  private final boolean reportsWrites;

  private final boolean isFinal;
  private final boolean isSetting;
  private final AtomicReference<@Nullable StateSnapshot> current = new AtomicReference<>();

  /** The nodes whose callers may hold a result that depends on this field. */
  private final Set<EmbeddedNode> grantingNodes = ConcurrentHashMap.newKeySet();

  /** Set by the first assignment that affects callers. They get no further result. */
  private final AtomicReference<@Nullable CompletableFuture<Void>> revocation =
      new AtomicReference<>();

  private SharedField(
      String name, Getter getter, boolean reportsWrites, boolean isFinal, boolean isSetting) {
    this.name = name;
    this.getter = getter;
    this.reportsWrites = reportsWrites;
    this.isFinal = isFinal;
    this.isSetting = isSetting;
    reader = StateReader.APPLICATION;
    libraryView = new SharedField(name, getter);
  }

  /** Creates a library view. Its field, which each run records too, handles assignments. */
  private SharedField(String name, Getter getter) {
    this.name = name;
    this.getter = getter;
    reportsWrites = true;
    isFinal = true;
    isSetting = false;
    reader = StateReader.LIBRARIES;
    libraryView = null;
  }

  static SharedField createField(Field field, @Nullable Object owner) {
    field.trySetAccessible();
    // A field updater or a VarHandle may write a volatile field.
    boolean mayHaveUpdater = owner != null && Modifier.isVolatile(field.getModifiers());
    return new SharedField(
        field.getDeclaringClass().getName() + "." + field.getName(),
        () -> field.get(owner),
        !mayHaveUpdater,
        Modifier.isFinal(field.getModifiers()),
        /* isSetting= */ false);
  }

  static SharedField createSetting(String name, Getter getter) {
    return new SharedField(
        name, getter, /* reportsWrites= */ false, /* isFinal= */ false, /* isSetting= */ true);
  }

  static SharedField createConstant(Object value) {
    return new SharedField(
        value.getClass().getName(),
        () -> value,
        /* reportsWrites= */ true,
        /* isFinal= */ true,
        /* isSetting= */ false);
  }

  /** Forgets the assignments of a refresh, which revokes all results itself. */
  static void forgetRevocations() {
    for (SharedField revoked : List.copyOf(revokedFields)) {
      revokedFields.remove(revoked);
      revoked.revocation.set(null);
    }
  }

  String getName() {
    return name;
  }

  boolean isSetting() {
    return isSetting;
  }

  SharedField getLibraryView() {
    return requireNonNull(libraryView);
  }

  /** Returns the current version, or null if the content cannot be read now. */
  @Nullable StateSnapshot findSnapshot() {
    StateSnapshot snapshot = current.get();
    if (snapshot != null && isCurrent(snapshot)) {
      return snapshot;
    }
    try {
      var created = new StateSnapshot(getter.getValue(), reader);
      return current.compareAndSet(null, created) ? created : current.get();
    } catch (IllegalAccessException | RuntimeException | LinkageError _) {
      return null;
    }
  }

  @SuppressWarnings("ReferenceEquality") // The identity is the version.
  boolean isCurrent(StateSnapshot snapshot) {
    try {
      if (current.get() == snapshot && snapshot.matches(getter.getValue())) {
        return true;
      }
    } catch (IllegalAccessException | RuntimeException | LinkageError _) {
      // Another thread is modifying the content.
    }
    current.compareAndSet(snapshot, null);
    return false;
  }

  /** Follows an assignment, and returns once no caller serves a result of the earlier value. */
  void handleWrite() {
    discardSnapshot();
    if (grantingNodes.isEmpty()) {
      return;
    }
    var own = new CompletableFuture<Void>();
    CompletableFuture<Void> other = revocation.compareAndExchange(null, own);
    if (other != null) {
      other.join();
      return;
    }
    try {
      revokedFields.add(this);
      for (EmbeddedNode node : List.copyOf(grantingNodes)) {
        try {
          node.dropResults();
        } catch (CompletionException | RejectedExecutionException _) {
          // The node has stopped, or the leases of its callers have expired.
        }
        grantingNodes.remove(node);
      }
    } finally {
      own.complete(null);
    }
  }

  void discardSnapshot() {
    current.set(null);
    if (libraryView != null) {
      libraryView.discardSnapshot();
    }
  }

  /** Returns whether {@link #handleWrite} follows every change, and has not yet had to revoke. */
  boolean permitsCallers() {
    StateSnapshot snapshot = findSnapshot();
    return snapshot != null && !snapshot.isMutable() && reportsWrites && revocation.get() == null;
  }

  /** Makes the next assignment revoke the results of {@code node}. */
  void addGrantingNode(EmbeddedNode node) {
    if (!isFinal) {
      grantingNodes.add(node);
    }
  }
}
