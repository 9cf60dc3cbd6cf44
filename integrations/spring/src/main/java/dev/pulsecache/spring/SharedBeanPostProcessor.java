package dev.pulsecache.spring;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.FactoryBean;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.beans.factory.config.DestructionAwareBeanPostProcessor;
import org.springframework.core.PriorityOrdered;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.util.ReflectionUtils;

/** Makes each bean that all requests share an owner of {@link SharedFields}. */
final class SharedBeanPostProcessor implements DestructionAwareBeanPostProcessor, PriorityOrdered {
  /** The default scope has an empty name. */
  private static final Set<String> SHARED_SCOPES =
      Set.of("", "singleton", "application", "refresh");

  private final ConfigurableListableBeanFactory beanFactory;

  /** Spring destroys only the factory of such a product. */
  private final Map<String, Object> productsByFactoryName = new ConcurrentHashMap<>();

  SharedBeanPostProcessor(ConfigurableListableBeanFactory beanFactory) {
    this.beanFactory = beanFactory;
  }

  /** Returns the scope of a bean, or null if all requests share one instance. */
  static @Nullable String findUnsharedScope(
      ConfigurableListableBeanFactory beanFactory, String beanName) {
    String scope =
        beanFactory.containsBeanDefinition(beanName)
            ? beanFactory.getMergedBeanDefinition(beanName).getScope()
            : "unknown";
    return scope == null || SHARED_SCOPES.contains(scope) ? null : scope;
  }

  @Override
  public Object postProcessBeforeInitialization(Object bean, String beanName) {
    if (requiresDestruction(bean)
        && (findUnsharedScope(beanFactory, beanName) == null
            || (!beanFactory.containsBeanDefinition(beanName) && isEntityListener(bean)))) {
      SharedFields.addBean(bean);
    }
    return bean;
  }

  /** Hibernate has Spring create such a listener once, without a bean definition. */
  private static boolean isEntityListener(Object bean) {
    return Stream.of(ReflectionUtils.getAllDeclaredMethods(bean.getClass()))
        .anyMatch(
            method ->
                method.getParameterCount() == 1
                    && AnnotatedElementUtils.isAnnotated(method, "jakarta.persistence.PostLoad"));
  }

  /** The only callback for the product of a {@link FactoryBean}. */
  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (!(bean instanceof FactoryBean)
        && requiresDestruction(bean)
        && beanFactory.containsSingleton(beanName)
        && beanFactory.getSingleton(beanName) instanceof FactoryBean<?> factory
        && factory.isSingleton()) {
      productsByFactoryName.put(beanName, bean);
      SharedFields.addBean(bean);
    }
    return bean;
  }

  /** A later bean may make the package of {@code bean} one of the application. */
  @Override
  public boolean requiresDestruction(Object bean) {
    Class<?> type = bean.getClass();
    return bean instanceof FactoryBean
        || KeyEncoder.isJdkClass(type)
        || !VolatileInputs.isFrameworkClass(type.getName(), type.getProtectionDomain());
  }

  @Override
  public void postProcessBeforeDestruction(Object bean, String beanName) {
    SharedFields.removeBean(bean);
    Object product = productsByFactoryName.remove(beanName);
    if (product != null) {
      SharedFields.removeBean(product);
    }
  }

  /** Another post-processor may create the application's beans, or replace them by proxies. */
  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }
}
