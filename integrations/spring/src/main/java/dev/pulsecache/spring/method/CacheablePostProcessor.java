package dev.pulsecache.spring.method;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.spring.PulseCacheable;
import dev.pulsecache.spring.node.EmbeddedNode;
import dev.pulsecache.spring.shared.SharedBeanPostProcessor;
import dev.pulsecache.spring.tracking.MissCause;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.aopalliance.aop.Advice;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.Advisor;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.AopUtils;
import org.springframework.aop.support.DefaultPointcutAdvisor;
import org.springframework.aop.support.annotation.AnnotationMatchingPointcut;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.MethodIntrospector;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.core.annotation.MergedAnnotations;
import org.springframework.http.ResponseEntity;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;
import org.springframework.util.function.SingletonSupplier;
import org.springframework.web.bind.annotation.ResponseBody;
import org.springframework.web.method.ControllerAdviceBean;
import org.springframework.web.method.HandlerMethod;
import org.springframework.web.servlet.mvc.method.annotation.RequestMappingHandlerAdapter;
import org.springframework.web.servlet.mvc.method.annotation.ResponseBodyAdvice;
import tools.jackson.databind.json.JsonMapper;

/**
 * Intercepts the calls of each {@link PulseCacheable} method, and the rendering of its results.
 *
 * <p>This post-processor is unordered, so it runs after all of Spring's and can put its advice
 * last. Method security and the application's aspects therefore run on every call.
 */
public final class CacheablePostProcessor implements BeanPostProcessor {
  private static final AnnotationMatchingPointcut POINTCUT =
      new AnnotationMatchingPointcut(null, PulseCacheable.class, true);
  private static final String TRANSACTION_ADVICE =
      "org.springframework.transaction.interceptor.TransactionInterceptor";
  private static final String VALIDATION_ADVICE =
      "org.springframework.validation.beanvalidation.MethodValidationInterceptor";

  private final ConfigurableApplicationContext context;
  private final List<ResultHandler> resultHandlers = new CopyOnWriteArrayList<>();

  public CacheablePostProcessor(ConfigurableApplicationContext context) {
    this.context = context;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (bean instanceof RequestMappingHandlerAdapter adapter) {
      resultHandlers.add(ResultHandler.addTo(adapter));
    }
    // Only in the innermost proxy does the advice follow all other advice.
    Advised proxy = null;
    Object target = bean;
    while (target instanceof Advised advised) {
      proxy = advised;
      target = AopProxyUtils.getSingletonTarget(advised);
    }
    // A scoped proxy has no fixed target. Each of its targets is a bean with its own advice.
    if (target == null || !AopUtils.canApply(POINTCUT, target.getClass())) {
      return bean;
    } else if (proxy != null) {
      addAdvisor(proxy, target.getClass(), beanName);
      return bean;
    }
    ProxyFields.checkMethods(bean.getClass());
    var factory = new ProxyFactory(bean);
    factory.setProxyTargetClass(true);
    addAdvisor(factory, bean.getClass(), beanName);
    Object newProxy = factory.getProxy(bean.getClass().getClassLoader());
    ProxyFields.copyFinalFields(bean, newProxy);
    return newProxy;
  }

  private record CacheInterceptor(Class<?> type, Map<Method, CachedMethod> methods)
      implements MethodInterceptor {
    @Override
    public @Nullable Object invoke(MethodInvocation invocation) throws Throwable {
      CachedMethod method =
          methods.get(AopUtils.getMostSpecificMethod(invocation.getMethod(), type));
      return method == null ? invocation.proceed() : method.invoke(invocation);
    }
  }

  private void addAdvisor(Advised proxy, Class<?> type, String beanName) {
    List<Advice> chain = Stream.of(proxy.getAdvisors()).map(Advisor::getAdvice).toList();
    if (chain.stream().anyMatch(CacheInterceptor.class::isInstance)) {
      return;
    }
    ApplicationCode.addOrganization(type);
    int index = findAdvisorIndex(chain);
    List<MethodInterceptor> validators =
        chain.stream().skip(index + 1L).map(MethodInterceptor.class::cast).toList();
    MissCause bypassCause = findBypassCause(type, beanName);
    MethodIntrospector.MetadataLookup<PulseCacheable> lookup =
        method -> AnnotatedElementUtils.findMergedAnnotation(method, PulseCacheable.class);
    Map<Method, CachedMethod> methods = new HashMap<>();
    MethodIntrospector.selectMethods(type, lookup)
        .forEach(
            (method, annotation) -> {
              MethodValidator.checkMethod(method);
              Object placeholder = ResultHandler.createPlaceholder(method.getReturnType());
              var isOnlyRendered =
                  SingletonSupplier.of(() -> placeholder != null && isOnlyRendered(type, method));
              methods.put(
                  method,
                  new CachedMethod(
                      context.getBean(EmbeddedNode.class),
                      context.getBeanProvider(JsonMapper.class).getIfUnique(JsonMapper::shared),
                      method,
                      annotation,
                      new CachedMethod.BeanTraits(
                          bypassCause,
                          validators,
                          placeholder,
                          handler -> isOnlyRendered.obtain() && hasStandardHandlers(handler))));
            });
    proxy.addAdvisor(
        index, new DefaultPointcutAdvisor(POINTCUT, new CacheInterceptor(type, methods)));
  }

  /** A method's own transaction belongs inside its run, if only validation follows it. */
  private static int findAdvisorIndex(List<Advice> chain) {
    for (int index = chain.size() - 1; index >= 0; index--) {
      String name = chain.get(index).getClass().getName();
      if (name.equals(TRANSACTION_ADVICE)) {
        return index;
      } else if (!name.equals(VALIDATION_ADVICE)) {
        break;
      }
    }
    return chain.size();
  }

  private @Nullable MissCause findBypassCause(Class<?> type, String beanName) {
    String scope = SharedBeanPostProcessor.findUnsharedScope(context.getBeanFactory(), beanName);
    if (scope != null) {
      return MissCause.create("bean_scope", "its bean has the scope " + scope);
    }
    boolean isGenerated = type.getResource(ClassUtils.getClassFileName(type)) == null;
    return isGenerated && !AnnotatedElementUtils.hasAnnotation(type, Configuration.class)
        ? MissCause.UNKNOWN_PROXY
        : null;
  }

  private boolean hasStandardHandlers(HandlerMethod method) {
    return !resultHandlers.isEmpty()
        && resultHandlers.stream().allMatch(handler -> handler.canRender(method.getReturnType()));
  }

  /** Returns whether validation may look at the return value, by any declaration of the method. */
  private static boolean mayValidateResult(Class<?> type, Method method) {
    List<Method> declarations = new ArrayList<>();
    for (Class<?> owner :
        Stream.concat(Stream.of(type), ClassUtils.getAllInterfacesForClassAsSet(type).stream())
            .toList()) {
      ReflectionUtils.doWithMethods(
          owner, declarations::add, other -> other.getName().equals(method.getName()));
    }
    return declarations.stream()
        .anyMatch(
            declaration ->
                isValidated(declaration) || hasValidatedPart(declaration.getAnnotatedReturnType()));
  }

  private static boolean hasValidatedPart(AnnotatedType type) {
    return isValidated(type)
        || (type instanceof AnnotatedParameterizedType generic
            && Stream.of(generic.getAnnotatedActualTypeArguments())
                .anyMatch(CacheablePostProcessor::hasValidatedPart));
  }

  private static boolean isValidated(AnnotatedElement element) {
    var annotations = MergedAnnotations.from(element.getAnnotations());
    return annotations.isPresent("jakarta.validation.Constraint")
        || annotations.isPresent("jakarta.validation.Valid");
  }

  private boolean isOnlyRendered(Class<?> type, Method method) {
    var annotations =
        MergedAnnotations.from(method, MergedAnnotations.SearchStrategy.TYPE_HIERARCHY);
    return (method.getReturnType() == ResponseEntity.class
            || annotations.isPresent(ResponseBody.class)
            || AnnotatedElementUtils.hasAnnotation(type, ResponseBody.class))
        && !mayValidateResult(type, method)
        && ControllerAdviceBean.findAnnotatedBeans(context).stream()
            .filter(advice -> advice.isApplicableToBeanType(type))
            .map(advice -> requireNonNull(advice.getBeanType()))
            .noneMatch(ResponseBodyAdvice.class::isAssignableFrom);
  }
}
