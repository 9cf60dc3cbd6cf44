package dev.pulsecache.spring.tracking;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;

/** Inspects a thread-local without running its initializer. The agent opens {@code java.lang}. */
final class ThreadLocals {
  private static final Method GET_MAP = findMethod(ThreadLocal.class, "getMap", Thread.class);
  private static final Method GET_ENTRY =
      findMethod(GET_MAP.getReturnType(), "getEntry", ThreadLocal.class);

  private static final Field SUPPLIER =
      requireNonNull(
          ReflectionUtils.findField(ThreadLocal.withInitial(Object::new).getClass(), "supplier"));

  static {
    SUPPLIER.setAccessible(true);
  }

  private static final ClassValue<Boolean> HAS_INITIALIZER =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return requireNonNull(ReflectionUtils.findMethod(type, "initialValue"))
                  .getDeclaringClass()
              != ThreadLocal.class;
        }
      };

  private ThreadLocals() {}

  private static Method findMethod(Class<?> type, String name, Class<?> parameterType) {
    Method method = requireNonNull(ReflectionUtils.findMethod(type, name, parameterType), name);
    method.setAccessible(true);
    return method;
  }

  /** Returns whether the current thread's next read of {@code variable} runs an initializer. */
  static boolean isUninitialized(ThreadLocal<?> variable) {
    if (!hasInitializer(variable)) {
      return false;
    }
    Object map = ReflectionUtils.invokeMethod(GET_MAP, variable, Thread.currentThread());
    return map == null || ReflectionUtils.invokeMethod(GET_ENTRY, map, variable) == null;
  }

  /** Returns the argument of {@code withInitial} if the next read will call it, or else null. */
  static @Nullable Object findPendingSupplier(ThreadLocal<?> variable) {
    return SUPPLIER.getDeclaringClass().isInstance(variable) && isUninitialized(variable)
        ? ReflectionUtils.getField(SUPPLIER, variable)
        : null;
  }

  static boolean hasInitializer(ThreadLocal<?> variable) {
    return HAS_INITIALIZER.get(variable.getClass());
  }
}
