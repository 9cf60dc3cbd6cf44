package dev.pulsecache.spring.shared;

import dev.pulsecache.determinism.ApplicationCode;
import java.lang.reflect.Method;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.beans.factory.support.RootBeanDefinition;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.core.PriorityOrdered;
import org.springframework.core.annotation.AnnotatedElementUtils;

/** Makes each bean that all requests share an owner of {@link SharedFields}. */
public final class SharedBeanPostProcessor implements BeanPostProcessor, PriorityOrdered {
  /** The default scope has an empty name. */
  private static final Set<String> SHARED_SCOPES =
      Set.of("", "singleton", "application", "refresh");

  /** A shared object keeps such a bean, as Jackson keeps a serializer that has no definition. */
  private static final Set<String> INJECTED_SCOPES = Set.of("prototype", "unknown");

  private final ConfigurableListableBeanFactory beanFactory;

  public SharedBeanPostProcessor(ConfigurableListableBeanFactory beanFactory) {
    this.beanFactory = beanFactory;
    BoundCollections.initializeClass();
  }

  /** Returns the scope of a bean, or null if all requests share one instance. */
  public static @Nullable String findUnsharedScope(
      ConfigurableListableBeanFactory beanFactory, String beanName) {
    String scope =
        beanFactory.containsBeanDefinition(beanName)
            ? beanFactory.getMergedBeanDefinition(beanName).getScope()
            : "unknown";
    return scope == null || SHARED_SCOPES.contains(scope) ? null : scope;
  }

  /** Follows the binding of properties, which a refresh repeats, and the creation of a product. */
  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    String scope = findUnsharedScope(beanFactory, beanName);
    if (scope == null || INJECTED_SCOPES.contains(scope)) {
      SharedFields.addOwner(bean);
      if (ApplicationCode.contains(bean.getClass()) && hasBoundProperties(bean, beanName)) {
        BoundCollections.addProperties(bean);
      }
    }
    return bean;
  }

  private boolean hasBoundProperties(Object bean, String beanName) {
    Method factory =
        beanFactory.containsBeanDefinition(beanName)
                && beanFactory.getMergedBeanDefinition(beanName) instanceof RootBeanDefinition root
            ? root.getResolvedFactoryMethod()
            : null;
    return AnnotatedElementUtils.hasAnnotation(bean.getClass(), ConfigurationProperties.class)
        || (factory != null
            && AnnotatedElementUtils.hasAnnotation(factory, ConfigurationProperties.class));
  }

  /** Another post-processor may create the application's beans, or replace them by proxies. */
  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }
}
