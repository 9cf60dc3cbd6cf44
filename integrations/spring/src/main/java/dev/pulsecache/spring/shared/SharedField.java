package dev.pulsecache.spring.shared;

import dev.pulsecache.spring.node.EmbeddedNode;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;

/**
 * One of the {@link SharedFields}, {@link SharedSettings} or {@link BoundCollections} that a run
 * has read. Thread-safe.
 *
 * <p>Once a change has been seen, the earlier {@link Version} never becomes current again. A local
 * hit checks that version. A caller's hit cannot, so callers get only results whose fields report
 * each assignment, and an assignment revokes them.
 */
public final class SharedField {
  private static final Set<SharedField> revokedFields = ConcurrentHashMap.newKeySet();

  /** Returns the objects that make up the current value. */
  interface Getter {
    List<?> getParts() throws IllegalAccessException;
  }

  /** Is compared by identity. */
  static final class Version {
    final List<?> parts;

    private Version(List<?> parts) {
      this.parts = parts;
    }

    private boolean matchesParts(List<?> otherParts) {
      if (parts.size() != otherParts.size()) {
        return false;
      }
      for (int index = 0; index < parts.size(); index++) {
        if (!isSameValue(parts.get(index), otherParts.get(index))) {
          return false;
        }
      }
      return true;
    }

    /** A getter may box or build a new object in each call. */
    @SuppressWarnings("ReferenceEquality") // An application's equals may ignore fields.
    private static boolean isSameValue(@Nullable Object value, @Nullable Object other) {
      return value == other
          || (value != null
              && (value instanceof String || ClassUtils.isPrimitiveWrapper(value.getClass()))
              && value.equals(other));
    }
  }

  private final String name;
  private final Getter getter;

  /** Whether {@link #handleAssignment} follows every change. */
  private final boolean reportsChanges;

  private final AtomicReference<@Nullable Version> currentVersion = new AtomicReference<>();

  /** The nodes whose callers may hold a result that depends on this field. */
  private final Set<EmbeddedNode> grantingNodes = ConcurrentHashMap.newKeySet();

  /** Set by the first assignment that affects callers. They get no further result. */
  private final AtomicReference<@Nullable CompletableFuture<Void>> revocation =
      new AtomicReference<>();

  private SharedField(String name, Getter getter, boolean reportsChanges) {
    this.name = name;
    this.getter = getter;
    this.reportsChanges = reportsChanges;
  }

  static SharedField createField(Field field, @Nullable Object owner) {
    field.trySetAccessible();
    var ownerReference = new WeakReference<>(owner);
    // A field updater or a VarHandle may write a volatile field.
    boolean mayHaveUpdater = owner != null && Modifier.isVolatile(field.getModifiers());
    return new SharedField(
        describeField(field),
        () -> Collections.singletonList(field.get(ownerReference.get())),
        !mayHaveUpdater);
  }

  static String describeField(Field field) {
    return "the field " + field.getDeclaringClass().getName() + "." + field.getName();
  }

  /** Returns a field whose changes only a comparison reveals. */
  static SharedField createComparedField(String name, Getter getter) {
    return new SharedField(name, getter, /* reportsChanges= */ false);
  }

  /** Returns a field without a value, whose changes only {@link #handleAssignment} reveals. */
  static SharedField createReportedField(String name) {
    return new SharedField(name, List::of, /* reportsChanges= */ true);
  }

  /** Forgets the assignments of a refresh, which revokes all results itself. */
  public static void forgetRevocations() {
    for (SharedField revoked : List.copyOf(revokedFields)) {
      revokedFields.remove(revoked);
      revoked.revocation.set(null);
    }
  }

  public String getName() {
    return name;
  }

  boolean reportsChanges() {
    return reportsChanges;
  }

  /** Returns the current version, or null if the value cannot be read now. */
  @Nullable Version findVersion() {
    Version version = currentVersion.get();
    if (version != null && isCurrent(version)) {
      return version;
    }
    try {
      var created = new Version(getter.getParts());
      return currentVersion.compareAndSet(null, created) ? created : currentVersion.get();
    } catch (IllegalAccessException | RuntimeException _) {
      return null;
    }
  }

  boolean isCurrent(Version version) {
    try {
      if (version.equals(currentVersion.get()) && version.matchesParts(getter.getParts())) {
        return true;
      }
    } catch (IllegalAccessException | RuntimeException _) {
      // Another thread is modifying the collection, or the owner has been garbage-collected.
    }
    currentVersion.compareAndSet(version, null);
    return false;
  }

  /** Follows an assignment, and returns once no caller serves a result of the earlier value. */
  void handleAssignment() {
    currentVersion.set(null);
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
        node.dropResultsInListener();
        grantingNodes.remove(node);
      }
    } finally {
      own.complete(null);
    }
  }

  /** Returns whether every change is reported, and none has yet had to revoke results. */
  public boolean permitsCallers() {
    return reportsChanges && revocation.get() == null;
  }

  /** Makes the next assignment revoke the results of {@code node}. */
  void addGrantingNode(EmbeddedNode node) {
    grantingNodes.add(node);
  }
}
