package dev.pulsecache.spring;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.aop.support.DefaultPointcutAdvisor;
import org.springframework.aop.support.annotation.AnnotationMatchingPointcut;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.core.MethodIntrospector;
import org.springframework.core.annotation.AnnotatedElementUtils;
import tools.jackson.databind.json.JsonMapper;

/**
 * Registers each {@link PulseCacheable} method as an endpoint and intercepts its calls.
 *
 * <p>This post-processor is unordered, so it runs after all of Spring's and its advice is the last
 * of the proxy. Method security and validation therefore run on every call.
 */
record CacheablePostProcessor(ObjectProvider<EmbeddedNode> node, ObjectProvider<JsonMapper> mapper)
    implements BeanPostProcessor {
  private static final AnnotationMatchingPointcut POINTCUT =
      new AnnotationMatchingPointcut(null, PulseCacheable.class, true);

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    Object target = Objects.requireNonNullElse(AopProxyUtils.getSingletonTarget(bean), bean);
    if (!AopUtils.canApply(POINTCUT, target.getClass())) {
      return bean;
    }
    Map<Method, CachedMethod> methods = registerMethods(target);
    MethodInterceptor interceptor =
        invocation -> requireNonNull(methods.get(invocation.getMethod())).invoke(invocation);
    var advisor = new DefaultPointcutAdvisor(POINTCUT, interceptor);
    if (bean instanceof Advised proxy) {
      proxy.addAdvisor(advisor);
      return bean;
    }
    var factory = new ProxyFactory(bean);
    factory.setProxyTargetClass(true);
    factory.addAdvisor(advisor);
    return factory.getProxy(bean.getClass().getClassLoader());
  }

  private Map<Method, CachedMethod> registerMethods(Object target) {
    MethodIntrospector.MetadataLookup<PulseCacheable> lookup =
        method -> AnnotatedElementUtils.findMergedAnnotation(method, PulseCacheable.class);
    Map<Method, CachedMethod> methods = new HashMap<>();
    MethodIntrospector.selectMethods(target.getClass(), lookup)
        .forEach(
            (method, annotation) -> {
              MethodValidator.checkMethod(target.getClass(), method);
              methods.put(
                  method,
                  new CachedMethod(
                      node.getObject(), mapper.getObject(), target, method, annotation));
            });
    return methods;
  }
}
