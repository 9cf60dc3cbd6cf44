package dev.pulsecache.spring;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.beans.factory.config.DestructionAwareBeanPostProcessor;
import org.springframework.core.PriorityOrdered;

/** Makes each bean that all requests share an owner of {@link SharedFields}. */
record SharedBeanPostProcessor(ConfigurableListableBeanFactory beanFactory)
    implements DestructionAwareBeanPostProcessor, PriorityOrdered {
  /** The default scope has an empty name. */
  private static final Set<String> SHARED_SCOPES =
      Set.of("", "singleton", "application", "refresh");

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
    if (requiresDestruction(bean) && findUnsharedScope(beanFactory, beanName) == null) {
      SharedFields.addBean(bean);
    }
    return bean;
  }

  /** A later bean may make the package of {@code bean} one of the application. */
  @Override
  public boolean requiresDestruction(Object bean) {
    Class<?> type = bean.getClass();
    return KeyEncoder.isJdkClass(type)
        || !VolatileInputs.isFrameworkClass(type.getName(), type.getProtectionDomain());
  }

  @Override
  public void postProcessBeforeDestruction(Object bean, String beanName) {
    SharedFields.removeBean(bean);
  }

  /** Another post-processor may create the application's beans, or replace them by proxies. */
  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }
}
