package dev.pulsecache.spring.shared;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.reflect.Field;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SharedField}s whose assignments are tracked: static fields, and those of enum
 * constants, of shared beans and of the objects inside {@code @ConfigurationProperties}.
 * Thread-safe.
 */
public final class SharedFields {
  private static final Map<Field, SharedField> staticFields = new ConcurrentHashMap<>();

  /** Compares owners by identity. Unlike a Cache, its map view triggers no {@code Hook}. */
  private static final Map<Object, Map<Field, SharedField>> fieldsByOwner =
      Caffeine.newBuilder()
          .weakKeys()
          .executor(Runnable::run)
          .<Object, Map<Field, SharedField>>build()
          .asMap();

  private static final Map<Object, SharedField> settingsByClient =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).<Object, SharedField>build().asMap();

  private SharedFields() {}

  /** Returns the field that stands for all settings of a framework's {@code client}. */
  static SharedField getClientSettings(Object client) {
    return settingsByClient.computeIfAbsent(
        client,
        _ ->
            SharedField.createReportedField(
                "the configuration of a " + client.getClass().getName()));
  }

  /** Follows each {@code Hook.CLIENT_CHANGE}, on any thread. */
  public static void handleClientChange(@Nullable Object client) {
    SharedField settings = client == null ? null : settingsByClient.get(client);
    if (settings != null) {
      settings.handleAssignment();
    }
  }

  static void addOwner(Object owner) {
    fieldsByOwner.putIfAbsent(owner, new ConcurrentHashMap<>());
  }

  static boolean isOwner(Object object) {
    return findFields(object) != null;
  }

  /** {@code owner} is null for a static field. Returns null if the owner is not tracked. */
  static @Nullable SharedField findField(@Nullable Object owner, Field field) {
    Map<Field, SharedField> fields = findFields(owner);
    return fields == null
        ? null
        : fields.computeIfAbsent(field, _ -> SharedField.createField(field, owner));
  }

  /** Follows each assignment of a field that any run has read, on any thread. */
  public static void handleAssignment(@Nullable Object owner, Field field) {
    Map<Field, SharedField> fields = findFields(owner);
    SharedField sharedField = fields == null ? null : fields.get(field);
    if (sharedField != null) {
      sharedField.handleAssignment();
    }
  }

  private static @Nullable Map<Field, SharedField> findFields(@Nullable Object owner) {
    if (owner == null) {
      return staticFields;
    }
    return owner instanceof Enum<?>
        ? fieldsByOwner.computeIfAbsent(owner, _ -> new ConcurrentHashMap<>())
        : fieldsByOwner.get(owner);
  }
}
