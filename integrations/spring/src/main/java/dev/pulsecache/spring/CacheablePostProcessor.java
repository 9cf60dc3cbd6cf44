package dev.pulsecache.spring;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.Advisor;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.aop.support.DefaultPointcutAdvisor;
import org.springframework.aop.support.annotation.AnnotationMatchingPointcut;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.context.ApplicationContext;
import org.springframework.core.MethodIntrospector;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.core.annotation.MergedAnnotations;
import org.springframework.http.ResponseEntity;
import org.springframework.util.function.SingletonSupplier;
import org.springframework.web.bind.annotation.ResponseBody;
import org.springframework.web.method.ControllerAdviceBean;
import org.springframework.web.servlet.mvc.method.annotation.RequestMappingHandlerAdapter;
import org.springframework.web.servlet.mvc.method.annotation.ResponseBodyAdvice;
import tools.jackson.databind.json.JsonMapper;

/**
 * Intercepts the calls of each {@link PulseCacheable} method, and the rendering of its results.
 *
 * <p>This post-processor is unordered, so it runs after all of Spring's and can put its advice
 * last. Method security and the application's aspects therefore run on every call.
 */
record CacheablePostProcessor(ApplicationContext context) implements BeanPostProcessor {
  private static final AnnotationMatchingPointcut POINTCUT =
      new AnnotationMatchingPointcut(null, PulseCacheable.class, true);
  private static final String TRANSACTION_ADVICE = "TransactionInterceptor";
  private static final Set<String> SKIPPABLE_ADVICE =
      Set.of(TRANSACTION_ADVICE, "MethodValidationInterceptor");

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (bean instanceof RequestMappingHandlerAdapter adapter) {
      ResultHandler.addTo(adapter);
    }
    Class<?> type =
        Objects.requireNonNullElse(AopProxyUtils.getSingletonTarget(bean), bean).getClass();
    if (!AopUtils.canApply(POINTCUT, type)) {
      return bean;
    }
    Map<Method, CachedMethod> methods = createMethods(type);
    MethodInterceptor interceptor =
        invocation ->
            requireNonNull(
                    methods.get(AopUtils.getMostSpecificMethod(invocation.getMethod(), type)))
                .invoke(invocation);
    var advisor = new DefaultPointcutAdvisor(POINTCUT, interceptor);
    if (bean instanceof Advised proxy) {
      proxy.addAdvisor(findAdvisorIndex(proxy.getAdvisors()), advisor);
      return bean;
    }
    var factory = new ProxyFactory(bean);
    factory.setProxyTargetClass(true);
    factory.addAdvisor(advisor);
    return factory.getProxy(bean.getClass().getClassLoader());
  }

  /** A method's own transaction belongs inside its run, if no other advice would be skipped. */
  private static int findAdvisorIndex(Advisor[] advisors) {
    for (int index = advisors.length - 1; index >= 0; index--) {
      String name = advisors[index].getAdvice().getClass().getSimpleName();
      if (name.equals(TRANSACTION_ADVICE)) {
        return index;
      } else if (!SKIPPABLE_ADVICE.contains(name)) {
        break;
      }
    }
    return advisors.length;
  }

  private Map<Method, CachedMethod> createMethods(Class<?> type) {
    MethodIntrospector.MetadataLookup<PulseCacheable> lookup =
        method -> AnnotatedElementUtils.findMergedAnnotation(method, PulseCacheable.class);
    Map<Method, CachedMethod> methods = new HashMap<>();
    MethodIntrospector.selectMethods(type, lookup)
        .forEach(
            (method, annotation) -> {
              MethodValidator.checkMethod(method);
              var isOnlyRendered = SingletonSupplier.of(() -> isOnlyRendered(type, method));
              methods.put(
                  method,
                  new CachedMethod(
                      context.getBean(EmbeddedNode.class),
                      context.getBeanProvider(JsonMapper.class).getIfUnique(JsonMapper::shared),
                      method,
                      annotation,
                      isOnlyRendered::obtain));
            });
    return methods;
  }

  private boolean isOnlyRendered(Class<?> type, Method method) {
    var annotations =
        MergedAnnotations.from(method, MergedAnnotations.SearchStrategy.TYPE_HIERARCHY);
    return (method.getReturnType() == ResponseEntity.class
            || annotations.isPresent(ResponseBody.class)
            || AnnotatedElementUtils.hasAnnotation(type, ResponseBody.class))
        && !annotations.isPresent("jakarta.validation.Constraint")
        && !annotations.isPresent("jakarta.validation.Valid")
        && ControllerAdviceBean.findAnnotatedBeans(context).stream()
            .filter(advice -> advice.isApplicableToBeanType(type))
            .map(advice -> requireNonNull(advice.getBeanType()))
            .noneMatch(ResponseBodyAdvice.class::isAssignableFrom);
  }
}
