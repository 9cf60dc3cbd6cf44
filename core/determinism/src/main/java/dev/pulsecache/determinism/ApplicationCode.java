package dev.pulsecache.determinism;

import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.reflect.Field;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.security.CodeSource;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import net.bytebuddy.agent.ByteBuddyAgent;
import org.jspecify.annotations.Nullable;

/**
 * The classes of this JVM whose calls and field reads are checked. A class belongs to them only
 * once it has been instrumented, so any failure makes it other code, which a cached run may not
 * call. Thread-safe.
 */
public final class ApplicationCode {
  /** A reversed domain name, an account at a code host, or else the first package component. */
  private static final Pattern ORGANIZATION_PREFIX =
      Pattern.compile(
          "((com|io)\\.git(hub|lab)\\.|(com|org|net|edu|gov|dev|app|biz|info|tech|\\w\\w)\\.)?[^.]+\\.");

  /** The hooks themselves use this library, so a hook in it would recurse. */
  private static final String HOOK_DEPENDENCY_PREFIX = "com.github.benmanes.caffeine.";

  /** An application in one of these packages shares it with libraries on the allowlist. */
  private static final List<String> LIBRARY_PREFIXES =
      List.of("dev.pulsecache.", "org.springframework.", "org.apache.", "org.mybatis.");

  /** Parts of the names of the classes that frameworks generate in the application's packages. */
  private static final String[] GENERATED_CLASS_MARKERS = {
    "$$SpringCGLIB$$",
    "$$EnhancerBy",
    ".$Proxy",
    "$HibernateAccessOptimizer",
    "$HibernateBasicProxy",
    "$HibernateInstantiator",
    "$HibernateProxy",
    "__Accessor_",
    "__Instantiator_"
  };

  /**
   * @param prefix of class names; empty for the unnamed package
   * @param source if not null, the only jar or directory whose classes are selected
   */
  private record Selection(String prefix, @Nullable CodeSource source) {
    boolean matches(String className, @Nullable ProtectionDomain domain) {
      return (prefix.isEmpty() ? className.indexOf('.') < 0 : className.startsWith(prefix))
          && (source == null || (domain != null && source.equals(domain.getCodeSource())));
    }
  }

  private static final Set<Selection> selections = new CopyOnWriteArraySet<>();
  private static final ClassInstrumenter instrumenter = new ClassInstrumenter();
  private static @Nullable Instrumentation instrumentation;
  private static volatile @Nullable String agentFailure;

  private ApplicationCode() {}

  /** Adds the classes of the organization of {@code type}, such as {@code com.example}. */
  public static void addOrganization(Class<?> type) {
    if (isJdkClass(type)) {
      return;
    }
    Matcher matcher = ORGANIZATION_PREFIX.matcher(type.getName());
    String prefix = matcher.lookingAt() ? matcher.group() : "";
    CodeSource source = type.getProtectionDomain().getCodeSource();
    addSelection(new Selection(prefix, LIBRARY_PREFIXES.contains(prefix) ? source : null));
  }

  static boolean isJdkClass(Class<?> type) {
    String moduleName = type.getModule().getName();
    return moduleName != null && (moduleName.startsWith("java.") || moduleName.startsWith("jdk."));
  }

  /** Adds the classes of the package {@code packageName} and of its subpackages. */
  public static void addPackage(String packageName) {
    addSelection(new Selection(packageName.isEmpty() ? "" : packageName + ".", null));
  }

  public static boolean contains(Class<?> type) {
    return findOutcome(type) instanceof ClassInstrumenter.Instrumented;
  }

  /**
   * Sets the receiver of the assignments to each field that has been passed to {@link
   * RunListener#trackField}. It runs after the assignment, with a null owner for a static field.
   */
  public static void setAssignmentListener(BiConsumer<@Nullable Object, Field> listener) {
    FieldAccess.assignmentListener = listener;
  }

  /** Checks a read of {@code field} by reflection, as if the application's code had made it. */
  public static void checkReflectiveRead(Field field, @Nullable Object owner) {
    FieldAccess.checkReflectiveRead(field, owner);
  }

  /** Passes an assignment of {@code field} by reflection to the assignment listener. */
  public static void reportReflectiveAssignment(Field field, @Nullable Object owner) {
    FieldAccess.reportReflectiveAssignment(field, owner);
  }

  /**
   * Also checks the captured values of each lambda when it runs. A framework needs this, because it
   * calls lambdas that no checked field leads to. Call it before adding a package.
   */
  public static void enableCaptureChecks() {
    Captures.areChecked = true;
  }

  /** Returns the argument of {@code -javaagent}, without which the JVM must attach to itself. */
  public static Path getAgentJar() {
    URL jar = ByteBuddyAgent.class.getProtectionDomain().getCodeSource().getLocation();
    return Path.of(URI.create(jar.toString()));
  }

  /** Returns why no class can be instrumented, or null. */
  public static @Nullable String getFailure() {
    return agentFailure;
  }

  /** Returns why {@code type} could not be instrumented, or null if that was not attempted. */
  static @Nullable String findFailure(Class<?> type) {
    if (findOutcome(type) instanceof ClassInstrumenter.Failed(String reason)) {
      return reason;
    }
    return isSelected(type.getName(), type.getProtectionDomain()) ? agentFailure : null;
  }

  /** For the class of a lambda, returns the outcome of the class that contains the expression. */
  static ClassInstrumenter.@Nullable Outcome findOutcome(Class<?> type) {
    return instrumenter.findOutcome(type.getClassLoader(), getSourceClassName(type));
  }

  /** Returns the name of {@code type}, or that of the class that contains its lambda expression. */
  public static String getSourceClassName(Class<?> type) {
    int lambdaIndex = type.isHidden() ? type.getName().lastIndexOf("$$Lambda") : -1;
    return lambdaIndex < 0 ? type.getName() : type.getName().substring(0, lambdaIndex);
  }

  /** Returns whether a framework has generated the class, as for a proxy. */
  public static boolean isGenerated(String className) {
    for (String marker : GENERATED_CLASS_MARKERS) {
      if (className.contains(marker)) {
        return true;
      }
    }
    return false;
  }

  /** Runs for every class that loads, so it uses no lambda, which would load more. */
  public static boolean isSelected(String className, @Nullable ProtectionDomain domain) {
    if (isGenerated(className) || className.startsWith(HOOK_DEPENDENCY_PREFIX)) {
      return false;
    }
    for (Selection selection : selections) {
      if (selection.matches(className, domain)) {
        return true;
      }
    }
    return false;
  }

  private static synchronized void addSelection(Selection selection) {
    if (!selections.add(selection)) {
      return;
    }
    Instrumentation agent = findInstrumentation();
    if (agent == null) {
      return;
    }
    Class<?>[] types =
        Stream.<Class<?>>of(agent.getAllLoadedClasses())
            .filter(type -> type.getClassLoader() != null && agent.isModifiableClass(type))
            .filter(type -> selection.matches(type.getName(), type.getProtectionDomain()))
            .filter(type -> findOutcome(type) == null && canLink(type))
            .toArray(Class<?>[]::new);
    try {
      agent.retransformClasses(types);
    } catch (UnmodifiableClassException | RuntimeException | LinkageError | InternalError e) {
      for (Class<?> type : types) {
        instrumenter.setOutcome(
            type.getClassLoader(), type.getName(), new ClassInstrumenter.Failed(e.toString()));
      }
    }
  }

  private static @Nullable Instrumentation findInstrumentation() {
    if (instrumentation == null && agentFailure == null) {
      try {
        Instrumentation agent = ByteBuddyAgent.install();
        RegionalDefaults.installHooks(agent);
        var _ = isSelected("", null); // Loads its classes outside the transformer.
        agent.addTransformer(instrumenter, /* canRetransform= */ true);
        instrumentation = agent;
      } catch (ReflectiveOperationException
          | UnmodifiableClassException
          | RuntimeException
          | LinkageError e) {
        agentFailure =
            "the JVM refused the agent (%s); start it with -javaagent:byte-buddy-agent.jar"
                .formatted(e);
      }
    }
    return instrumentation;
  }

  /**
   * Returns false for a class that lacks an optional dependency, and so would fail a
   * retransformation. Also returns false if only the parameter type of a constructor is missing.
   */
  public static boolean canLink(Class<?> type) {
    try {
      var _ = type.getConstructors(); // Links the class without initializing it.
      return true;
    } catch (LinkageError _) {
      return false;
    }
  }
}
