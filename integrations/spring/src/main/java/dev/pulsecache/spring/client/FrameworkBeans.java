package dev.pulsecache.spring.client;

import static org.springframework.beans.factory.BeanFactoryUtils.beanNamesForTypeIncludingAncestors;

import java.util.List;
import java.util.stream.Stream;
import org.springframework.beans.factory.annotation.AnnotatedBeanDefinition;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.context.ApplicationContext;
import org.springframework.util.ClassUtils;

/** Tells the clients and servers that only Spring's properties configure from customized ones. */
public final class FrameworkBeans {
  private FrameworkBeans() {}

  /**
   * Returns the names of the beans of {@code types} that no auto-configuration of Spring defines.
   */
  public static List<String> listCustomBeans(ApplicationContext context, List<Class<?>> types) {
    var beans = (ConfigurableListableBeanFactory) context.getAutowireCapableBeanFactory();
    return types.stream()
        .flatMap(type -> Stream.of(beanNamesForTypeIncludingAncestors(beans, type)))
        .filter(name -> !isDefinedBySpring(beans, name))
        .toList();
  }

  /** Like {@link #listCustomBeans}, for types that may be absent from the class path. */
  public static boolean hasCustomBean(ApplicationContext context, String... typeNames) {
    ClassLoader loader = context.getClassLoader();
    List<Class<?>> types =
        Stream.of(typeNames)
            .filter(name -> ClassUtils.isPresent(name, loader))
            .<Class<?>>map(name -> ClassUtils.resolveClassName(name, loader))
            .toList();
    return !listCustomBeans(context, types).isEmpty();
  }

  private static boolean isDefinedBySpring(ConfigurableListableBeanFactory beans, String name) {
    return beans.containsBeanDefinition(name)
        && beans.getBeanDefinition(name) instanceof AnnotatedBeanDefinition definition
        && definition
            .getMetadata()
            .getClassName()
            .matches("org\\.springframework\\.(boot|cloud)\\..*");
  }
}
