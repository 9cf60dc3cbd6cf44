package dev.pulsecache.spring;

import jakarta.servlet.ServletContext;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import javax.sql.DataSource;
import org.springframework.core.env.Environment;

/**
 * The classes of the JDK and of libraries whose shared objects count by identity. Each holds a
 * constant, configuration, or state that reaches a result only through a {@link Hook}. The fields
 * of every other class are compared.
 */
final class VerifiedClasses {
  private static final List<Class<?>> SUPERTYPES =
      List.of(
          ClassLoader.class,
          ClassValue.class,
          DataSource.class,
          Environment.class,
          Executor.class,
          ServletContext.class,
          Thread.class,
          ThreadLocal.class,
          Throwable.class);

  private static final Pattern JDK_CLASS =
      Pattern.compile(
          "java\\.lang\\.(Class$|Enum$|Module|Package|Runtime|ScopedValue|StackWalker|Thread"
              + "|invoke\\.|ref\\.(Cleaner|ReferenceQueue)|reflect\\.)"
              + "|java\\.(math|security|text|time|awt\\.(Color|Font)$|io\\.(File|PrintStream)$"
              + "|net\\.(Inet|UR[IL]$|http\\.)|nio\\.(ByteOrder|charset\\.|file\\.))"
              + "|java\\.util\\.(Abstract\\w+$|Base64|Currency|HexFormat|Locale|Timer$|UUID"
              + "|\\w*(Random|ResourceBundle|TimeZone)|logging\\.|random\\.|regex\\.Pattern|stream\\.Collector"
              + "|concurrent\\.(Executors|Semaphore|ThreadLocalRandom|locks\\.))"
              + "|javax\\.(crypto|net|security|xml)\\.|com\\.sun\\.(crypto|org|xml)\\."
              + "|sun\\.(nio\\.[cf]s|reflect|security|util)\\."
              + "|jdk\\.internal\\.(logger|net\\.http|random)\\.");

  private static final Pattern SPRING_CLASS =
      Pattern.compile(
          "org\\.springframework\\.(?!.*InMemory(?!Client))(amqp|aop|beans|cache|cglib|cloud|context|dao|data"
              + "|expression|format|hateoas|jdbc|jms|kafka|mail|orm|oxm|resilience|retry|scheduling"
              + "|transaction|validation|web"
              + "|boot(?!\\.(availability|context\\.properties|env)\\.)|core(?!\\.env\\.)"
              + "|http(?!\\.HttpHeaders)|security(?!\\.core\\.session\\.)"
              + "|util(?=\\.(AntPathMatcher|MimeType|PropertyPlaceholderHelper)))\\.");

  /** Mappers, clients and utilities, besides {@link VolatileInputs#isFrameworkClass}. */
  private static final Pattern LIBRARY_CLASS =
      Pattern.compile(
          "(com\\.google\\.gson|com\\.nimbusds|com\\.querydsl|io\\.jsonwebtoken|io\\.lettuce"
              + "|kotlin\\.(reflect|text)|kotlinx\\.coroutines|org\\.apache\\.(commons\\.logging|ibatis)"
              + "|org\\.(hibernate|modelmapper|mybatis))\\."
              + "|com\\.google\\.common\\.(base\\.CharMatcher|cache\\.|escape\\.|hash\\.\\w*HashFunction"
              + "|io\\.BaseEncoding|util\\.concurrent\\.\\w*RateLimiter)"
              + "|org\\.apache\\.commons\\.lang3\\.time\\.FastDate|org\\.joda\\.time\\.(?!Mutable|base\\.)");

  /** These hold the application's data, although they match one of the patterns above. */
  private static final Pattern DATA_CLASS =
      Pattern.compile(
          "org\\.springframework\\.(context\\.support\\.StaticMessageSource|core\\.AttributeAccessorSupport"
              + "|data\\.util\\.(Lazy|Pair)$|expression\\..*EvaluationContext$)"
              + "|com\\.sun\\.org\\.apache\\.xerces\\.internal\\.dom\\.|io\\.netty\\.util\\.collection\\.");

  /** The methods, as OWNER.NAME, that expose changing state of these classes. */
  private static final Pattern STATE_GETTER =
      Pattern.compile(
          "io/micrometer/core/instrument/.*\\.(activeTasks|count|duration|max|mean|measure"
              + "|percentile|takeSnapshot|total\\w*|value)"
              + "|(java/util/concurrent|org/springframework/scheduling)/.*\\.(availablePermits"
              + "|get(Active|\\w*Task|\\w*Thread)Count|getPoolSize|getQueue(Length|Size)?|is(Write)?Locked)"
              + "|java/lang/Runtime\\.(free|total)Memory|.*MXBean\\.get.*|org/hibernate/stat/.*"
              + "|io/github/resilience4j/.*\\$Metrics\\..*"
              + "|org/springframework/.*(/Binder\\.get|Environment\\.getPropertySources)");

  private VerifiedClasses() {}

  static boolean contains(Class<?> type) {
    String name = type.getName();
    if (SUPERTYPES.stream().anyMatch(supertype -> supertype.isAssignableFrom(type))) {
      return true;
    } else if (DATA_CLASS.matcher(name).lookingAt()) {
      return false;
    } else if (KeyEncoder.isJdkClass(type)) {
      return Enum.class.isAssignableFrom(type) || JDK_CLASS.matcher(name).lookingAt();
    } else if (name.startsWith("org.springframework.")) {
      return SPRING_CLASS.matcher(name).lookingAt();
    }
    return VolatileInputs.isFrameworkClass(name, type.getProtectionDomain())
        || LIBRARY_CLASS.matcher(name).lookingAt();
  }

  /** {@code ownerName} is an internal class name. */
  static boolean isStateGetter(String ownerName, String methodName) {
    return STATE_GETTER.matcher(ownerName + "." + methodName).matches();
  }
}
