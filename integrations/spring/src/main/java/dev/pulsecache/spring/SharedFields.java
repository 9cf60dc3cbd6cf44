package dev.pulsecache.spring;

import jakarta.servlet.Filter;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.aopalliance.aop.Advice;
import org.jspecify.annotations.Nullable;
import org.springframework.http.client.ClientHttpRequestInterceptor;
import org.springframework.web.method.support.HandlerMethodArgumentResolver;
import org.springframework.web.servlet.HandlerInterceptor;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;

/**
 * Maps the application's field accesses to {@link SharedField}s. The owner of such a field is a
 * class, an enum constant, a bean that all requests share, or a callback that a framework holds,
 * such as a filter. Any other object counts only as a part of some field's {@link StateSnapshot}.
 * Thread-safe.
 */
final class SharedFields {
  private static final int MAX_COMPONENT_COUNT = 256;

  /** By the owner's class, so that an access to an entity needs no identity hash code. */
  private static final ClassValue<Map<Identity, Map<String, List<SharedField>>>> OWNERS =
      new ClassValue<>() {
        @Override
        protected Map<Identity, Map<String, List<SharedField>>> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  private static final ClassValue<Boolean> INHERITS_LIBRARY_FIELD =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return KeyEncoder.FIELDS.get(type).stream()
              .map(Field::getDeclaringClass)
              .anyMatch(
                  owner -> !ApplicationClasses.contains(owner) && !VerifiedClasses.contains(owner));
        }
      };

  private static final Map<Identity, SharedField> fieldsByBean = new ConcurrentHashMap<>();

  private SharedFields() {}

  static void addBean(Object bean) {
    fieldsByBean.putIfAbsent(new Identity(bean), SharedField.createConstant(bean));
    OWNERS.get(bean.getClass()).putIfAbsent(new Identity(bean), new ConcurrentHashMap<>());
  }

  static void removeBean(Object bean) {
    fieldsByBean.remove(new Identity(bean));
    var fieldsByName = OWNERS.get(bean.getClass()).remove(new Identity(bean));
    if (fieldsByName != null) {
      fieldsByName.values().forEach(fields -> fields.forEach(SharedField::discardSnapshot));
    }
  }

  /** Returns whether the agent reports the accesses to the fields of {@code object}. */
  static boolean isOwner(Object object) {
    return !object.getClass().isHidden() && findFieldsByName(object) != null;
  }

  private static @Nullable Map<String, List<SharedField>> findFieldsByName(@Nullable Object owner) {
    return findFieldsByName(owner, /* isRead= */ true);
  }

  private static @Nullable Map<String, List<SharedField>> findFieldsByName(
      @Nullable Object owner, boolean isRead) {
    if (owner == null) {
      return null;
    }
    var owners = OWNERS.get(owner instanceof Class<?> type ? type : owner.getClass());
    var fieldsByName = owners.isEmpty() ? null : owners.get(new Identity(owner));
    return fieldsByName == null && isAlwaysShared(owner, owners.size(), isRead)
        ? owners.computeIfAbsent(new Identity(owner), _ -> new ConcurrentHashMap<>())
        : fieldsByName;
  }

  private static boolean isAlwaysShared(Object owner, int ownerCount, boolean isRead) {
    return switch (owner) {
      case Class<?> _, Enum<?> _ -> true;
      // These are often no beans. The limit bounds the memory if each request creates its own.
      case Filter _, HandlerInterceptor _, HandlerMethodArgumentResolver _ ->
          ownerCount < MAX_COMPONENT_COUNT;
      // A run may create and configure its own.
      case ValueSerializer<?> _, ValueDeserializer<?> _, ClientHttpRequestInterceptor _, Advice _ ->
          isRead && ownerCount < MAX_COMPONENT_COUNT;
      default -> false;
    };
  }

  /** The listener of {@link Hook#FIELD_READ}. */
  static void handleRead(@Nullable Object owner, @Nullable Object name) {
    ThreadState thread = ThreadState.find();
    if (thread != null
        && !thread.ignoresEvents
        && thread.scope.findContext() != null
        && owner != null
        && name instanceof String fieldName
        && findFieldsByName(owner) != null) {
      thread.ignoresEvents = true;
      try {
        listFields(owner, fieldName).forEach(thread.scope::recordFieldRead);
      } catch (LinkageError _) {
        thread.scope.markUncacheable(MissCause.createUncomparableState(fieldName));
      } finally {
        thread.ignoresEvents = false;
      }
    }
  }

  /** Treats a shared bean that a run gets from the bean factory like the value of a final field. */
  static void recordBeanLookup(TrackingScope scope, @Nullable Object bean) {
    SharedField field = fieldsByBean.get(new Identity(bean));
    if (field != null) {
      scope.recordFieldRead(field);
    }
  }

  /** Records the fields that {@code bean} inherits from a library, whose reads have no hook. */
  static void recordInheritedState(@Nullable Object bean) {
    ThreadState thread = ThreadState.find();
    if (bean != null && thread != null && thread.scope.findContext() != null) {
      thread.callUnobserved(
          () -> {
            if (INHERITS_LIBRARY_FIELD.get(bean.getClass())) {
              recordBeanLookup(thread.scope, bean);
            }
            return true;
          });
    }
  }

  /** The listener of {@link Hook#FIELD_WRITE}. */
  static void handleWrite(@Nullable Object owner, @Nullable Object name) {
    ContentVersions.handleWrite(owner);
    if (owner != null
        && name instanceof String fieldName
        && findFieldsByName(owner, /* isRead= */ false) != null) {
      try {
        ThreadState.callWithState(
            thread ->
                thread.callUnobserved(
                    () -> {
                      for (SharedField field : listFields(owner, fieldName)) {
                        field.handleWrite();
                        if (thread.scope.isInMethod) {
                          thread.scope.markUncacheable(MissCause.createChangedState(field));
                        }
                      }
                      return true;
                    }));
      } catch (LinkageError _) {
        // No run that read a field of this class was saved.
      }
    }
  }

  /** Returns several fields if one hides another. */
  private static List<SharedField> listFields(Object owner, String name) {
    var fieldsByName = findFieldsByName(owner);
    if (fieldsByName == null) {
      return List.of();
    }
    List<SharedField> fields = fieldsByName.get(name);
    if (fields != null) {
      return fields;
    }
    List<SharedField> created =
        owner instanceof Class<?> type
            ? createStaticFields(type, name)
            : KeyEncoder.FIELDS.get(owner.getClass()).stream()
                .filter(field -> field.getName().equals(name))
                .map(field -> SharedField.createField(field, owner))
                .toList();
    return fieldsByName.computeIfAbsent(name, _ -> created);
  }

  private static List<SharedField> createStaticFields(Class<?> type, String name) {
    if (!ApplicationClasses.contains(type)) {
      return List.of();
    }
    for (Field field : type.getDeclaredFields()) {
      if (field.getName().equals(name) && Modifier.isStatic(field.getModifiers())) {
        return List.of(SharedField.createField(field, null));
      }
    }
    List<SharedField> inherited = new ArrayList<>();
    for (Class<?> supertype : type.getInterfaces()) {
      inherited.addAll(listFields(supertype, name));
    }
    if (type.getSuperclass() != null) {
      inherited.addAll(listFields(type.getSuperclass(), name));
    }
    return inherited;
  }
}
