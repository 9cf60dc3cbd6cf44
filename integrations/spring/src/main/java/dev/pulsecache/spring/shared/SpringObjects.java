package dev.pulsecache.spring.shared;

import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.spring.jdbc.DataSourcePostProcessor;
import dev.pulsecache.spring.method.CacheablePostProcessor;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.aopalliance.aop.Advice;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.Advisor;
import org.springframework.aop.IntroductionInfo;
import org.springframework.aop.TargetSource;
import org.springframework.aop.aspectj.AbstractAspectJAdvice;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.scope.ScopedObject;
import org.springframework.aop.target.AbstractBeanFactoryBasedTargetSource;
import org.springframework.beans.BeansException;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.context.support.AbstractResourceBasedMessageSource;
import org.springframework.context.support.DelegatingMessageSource;
import org.springframework.core.convert.support.GenericConversionService;
import org.springframework.data.repository.core.support.RepositoryComposition;
import org.springframework.data.repository.core.support.RepositoryFragment;

/**
 * The shared objects that Spring builds from other objects, and that no allowlist entry can accept
 * by their class alone. A proxy runs its advice without any call in the application's code.
 */
final class SpringObjects {
  /** What these read is in the key, is tracked, or reaches a {@code Hook}. */
  private static final Pattern TRACKED_ADVICE =
      Pattern.compile(
          Pattern.quote(CacheablePostProcessor.class.getName())
              + "|feign\\.|io\\.github\\.resilience4j\\.|io\\.micrometer\\."
              + "|org\\.springframework\\.(aop\\.interceptor|beans\\.factory\\.support\\.AutowireUtils"
              + "|cache|cloud\\.context\\.scope|cloud\\.openfeign|dao|data|orm\\.jpa\\.SharedEntityManagerCreator|resilience|retry|scheduling"
              + "|security|transaction|validation|web\\.service)\\b");

  /** Their state is configuration. */
  private static final Pattern BASE_CLASS =
      Pattern.compile(
          "org\\.springframework\\.(jdbc|web\\.(filter|method|servlet))\\."
              + "|org\\.mybatis\\.spring\\.|(tools|com\\.fasterxml)\\.jackson\\..*[sS]erializer$");

  /** Another store's repository may keep its entities in memory. */
  private static final Set<String> SQL_REPOSITORY_CLASSES =
      Set.of(
          "org.springframework.data.jdbc.repository.support.SimpleJdbcRepository",
          "org.springframework.data.jpa.repository.support.SimpleJpaRepository");

  /** By class, the path of fields to the objects that decide which data an instance reads. */
  private static final Map<String, String> DELEGATE_PATHS =
      Map.of(
          "org.apache.ibatis.binding.MapperProxy", "sqlSession",
          "org.apache.ibatis.session.defaults.DefaultSqlSessionFactory", "configuration",
          "org.apache.ibatis.session.Configuration", "environment.dataSource",
          "org.mybatis.spring.SqlSessionTemplate", "sqlSessionFactory",
          "org.springframework.jdbc.core.JdbcTemplate", "dataSource",
          "org.springframework.jdbc.core.namedparam.NamedParameterJdbcTemplate",
              "classicJdbcTemplate",
          "org.springframework.jdbc.core.simple.DefaultJdbcClient", "namedParamOps");

  private static final String FRAGMENT_ADVICE_CLASS =
      "org.springframework.data.repository.core.support.RepositoryFactorySupport$ImplementationMethodExecutionInterceptor";

  private static final Pattern ROW_MAPPER_CLASS =
      Pattern.compile(
          "org\\.springframework\\.jdbc\\.core\\.(BeanProperty|DataClass|SingleColumn)RowMapper");

  private static final String TRANSACTION_TEMPLATE_CLASS =
      "org.springframework.transaction.support.TransactionTemplate";

  private SpringObjects() {}

  /**
   * Returns whether {@code object}, which has delegates, may report a {@code Hook.CLIENT_CHANGE}.
   */
  static boolean hasSetters(Object object) {
    return !(object instanceof Advised
        || object instanceof Proxy
        || isSqlRepository(object.getClass()));
  }

  /** Returns whether a bean of the application may extend {@code type}. */
  static boolean isBaseClass(Class<?> type) {
    return BASE_CLASS.matcher(type.getName()).lookingAt();
  }

  /** Returns the further objects whose state {@code object} can expose, or null if unknown. */
  static @Nullable List<Object> listDelegates(Object object) {
    String path = DELEGATE_PATHS.get(object.getClass().getName());
    if (path != null) {
      Object delegate = readField(object, path);
      return delegate == null ? null : List.of(delegate);
    }
    if (ROW_MAPPER_CLASS.matcher(object.getClass().getName()).matches()) {
      return listIfPresent(readField(object, "conversionService"));
    } else if (object.getClass().getName().equals(TRANSACTION_TEMPLATE_CLASS)) {
      return List.of();
    }

    return switch (object) {
      case Advised proxy -> listDelegatesOfProxy(proxy);
      case Proxy proxy -> {
        InvocationHandler handler = Proxy.getInvocationHandler(proxy);
        yield isTrackedAdvice(handler.getClass()) ? List.of() : List.of(handler);
      }
      case GenericConversionService service when !ApplicationCode.contains(service.getClass()) ->
          List.of();
      case DelegatingMessageSource source -> listIfPresent(source.getParentMessageSource());
      // With a cache duration, it reads its files again.
      case AbstractResourceBasedMessageSource source
          when readField(source, "cacheMillis") instanceof Long ms && ms < 0 ->
          listIfPresent(source.getParentMessageSource());
      default -> isSqlRepository(object.getClass()) ? List.of() : null;
    };
  }

  /** Returns null if this version of the library lacks the field. */
  private static @Nullable Object readField(Object object, String path) {
    try {
      return new DirectFieldAccessor(object).getPropertyValue(path);
    } catch (BeansException _) {
      return null;
    }
  }

  private static boolean isSqlRepository(Class<?> type) {
    return SQL_REPOSITORY_CLASSES.contains(type.getName())
        || (!type.isHidden()
            && ApplicationCode.contains(type)
            && isSqlRepository(type.getSuperclass()));
  }

  private static List<Object> listIfPresent(@Nullable Object object) {
    return object == null ? List.of() : List.of(object);
  }

  private static @Nullable List<Object> listDelegatesOfProxy(Advised proxy) {
    List<Object> delegates = new ArrayList<>();
    for (Advisor advisor : proxy.getAdvisors()) {
      Advice advice = advisor.getAdvice();
      if (advice instanceof DataSourcePostProcessor.ConnectionInterceptor) {
        return delegates; // Every statement is then tracked, or prevents the save.
      } else if (advice.getClass().getName().equals(FRAGMENT_ADVICE_CLASS)) {
        if (!(readField(advice, "composition") instanceof RepositoryComposition composition)) {
          return null;
        }
        for (RepositoryFragment<?> fragment : composition.getFragments()) {
          fragment
              .getImplementation()
              .filter(implementation -> !isTrackedAdvice(implementation.getClass()))
              .ifPresent(delegates::add);
        }
      } else if (advice instanceof AbstractAspectJAdvice aspectAdvice) {
        Class<?> aspectClass = aspectAdvice.getAspectJAdviceMethod().getDeclaringClass();
        if (!isTrackedAdvice(aspectClass)) {
          delegates.add(aspectAdvice.getAspectInstanceFactory().getAspectInstance());
        }
      } else if (!isTrackedAdvice(advice.getClass())
          && !(advice instanceof IntroductionInfo introduction
              && List.of(introduction.getInterfaces()).contains(ScopedObject.class))) {
        delegates.add(advice);
      }
    }
    TargetSource source = proxy.getTargetSource();
    if (source.isStatic() || isLazy(source)) {
      try {
        delegates.addAll(listIfPresent(source.getTarget()));
      } catch (Exception _) {
        return null;
      }
    } else if (!(source instanceof AbstractBeanFactoryBasedTargetSource
        && isApplicationType(source.getTargetClass()))) {
      return null;
    }
    return delegates;
  }

  private static boolean isLazy(TargetSource source) {
    return source.getClass().getName().contains("ContextAnnotationAutowireCandidateResolver");
  }

  /** A scope selects the instance, so only its class can be checked here. */
  private static boolean isApplicationType(@Nullable Class<?> type) {
    return type != null
        && !type.isRecord()
        && ApplicationCode.contains(type)
        && (type.getSuperclass() == null
            || type.getSuperclass() == Object.class
            || isApplicationType(type.getSuperclass()));
  }

  private static boolean isTrackedAdvice(Class<?> type) {
    return !ApplicationCode.contains(type) && TRACKED_ADVICE.matcher(type.getName()).lookingAt();
  }
}
