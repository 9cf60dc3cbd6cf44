package dev.pulsecache.spring.shared;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.spring.keys.KeyEncoder;
import dev.pulsecache.spring.keys.ObjectGraph;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.util.ObjectUtils;

/**
 * The collections, maps and arrays inside {@code @ConfigurationProperties} beans. Spring binds
 * mutable ones, even to a record, so each is a {@link SharedField} whose elements a hit compares.
 * Thread-safe.
 */
public final class BoundCollections {
  public static final String DECLARATION = ConfigurationProperties.class.getName() + ".*";

  private static final Map<Object, SharedField> fieldsByCollection =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).<Object, SharedField>build().asMap();

  private BoundCollections() {}

  /**
   * Initializes this class. Call it before any run, in which creating the map view would count as a
   * {@code Hook.CACHE_READ} of the application.
   */
  static void initializeClass() {}

  /** Tracks the collections and the application's objects that Spring has bound to {@code bean}. */
  static void addProperties(Object bean) {
    String name = "a collection in " + bean.getClass().getName();
    for (Object part :
        ObjectGraph.findObjects(bean, part -> isCollection(part) || isApplicationObject(part))) {
      if (isCollection(part) && ObjectGraph.isMutable(part)) {
        var reference = new WeakReference<>(part);
        fieldsByCollection.putIfAbsent(
            part, SharedField.createComparedField(name, () -> listElements(reference.get())));
      } else if (isApplicationObject(part) && !part.getClass().isHidden()) {
        SharedFields.addOwner(part);
      }
    }
  }

  static @Nullable SharedField findField(Object collection) {
    return fieldsByCollection.get(collection);
  }

  private static boolean isApplicationObject(Object object) {
    return ApplicationCode.contains(object.getClass());
  }

  private static boolean isCollection(Object object) {
    return object.getClass().isArray()
        || ((object instanceof Collection || object instanceof Map)
            && KeyEncoder.isJdkClass(object.getClass()));
  }

  private static List<?> listElements(@Nullable Object collection) {
    return switch (collection) {
      case null -> throw new IllegalStateException("the collection has been garbage-collected");
      case Map<?, ?> map -> {
        List<Object> elements = new ArrayList<>(map.keySet());
        elements.addAll(map.values());
        yield elements;
      }
      case Collection<?> elements -> Arrays.asList(elements.toArray());
      default -> Arrays.asList(ObjectUtils.toObjectArray(collection).clone());
    };
  }
}
