package dev.pulsecache.spring.method;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Method;
import java.util.List;
import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;

/** Passes the {@code original} call through {@code interceptors}, and answers it by {@code hit}. */
record HitInvocation(
    MethodInvocation original, List<MethodInterceptor> interceptors, Supplier<@Nullable Object> hit)
    implements MethodInvocation {
  @Override
  public @Nullable Object proceed() throws Throwable {
    return interceptors.isEmpty()
        ? hit.get()
        : interceptors
            .getFirst()
            .invoke(new HitInvocation(original, interceptors.subList(1, interceptors.size()), hit));
  }

  @Override
  public Method getMethod() {
    return original.getMethod();
  }

  @Override
  public @Nullable Object[] getArguments() {
    return original.getArguments();
  }

  @Override
  public @Nullable Object getThis() {
    return original.getThis();
  }

  @Override
  public AccessibleObject getStaticPart() {
    return original.getStaticPart();
  }
}
