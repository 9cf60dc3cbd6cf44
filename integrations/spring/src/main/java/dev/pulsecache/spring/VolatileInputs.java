package dev.pulsecache.spring;

import static java.lang.constant.ConstantDescs.CD_long;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.security.ProtectionDomain;
import java.util.GregorianCalendar;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;

/**
 * Decides whose reads of the wall clock, of random numbers and of files can change a result. The
 * frameworks read them for timeouts, metrics, ids and class loading. Thread-safe.
 */
final class VolatileInputs {
  private static final Pattern FRAMEWORK_CLASS =
      Pattern.compile(
          "(com\\.github\\.benmanes|com\\.sun|feign|io\\.github\\.resilience4j|io\\.micrometer|io\\.netty"
              + "|jakarta|javax|net\\.bytebuddy|org\\.apache\\.juli|org\\.aspectj|org\\.hibernate(?!\\.validator)"
              + "|org\\.HdrHistogram|org\\.jboss\\.logging|org\\.jdbi|org\\.jooq|reactor"
              + "|org\\.apache\\.commons\\.lang3\\.time(?=\\.(DateUtils|FastDateP(arser|rinter)|StopWatch))"
              + "|org\\.springframework(?!\\.(context\\.support\\.Reloadable|expression"
              + "|security\\.(oauth2\\.jwt|authentication\\.ott)))"
              + "|dev\\.pulsecache\\.(api|bridge|config|http|postgres|protocol|runtime|store|transport))\\.");

  /** These pass what they read on to their caller. */
  private static final Pattern ACCESSOR_CLASS =
      Pattern.compile(
          "java\\.(io|nio|time|math|lang\\.(Math|StrictMath|invoke|reflect)|security"
              + "|util\\.(?!logging|Currency|ResourceBundle|ServiceLoader))"
              + "|java\\.net\\.URL$|(javax|com\\.sun)\\.crypto|sun\\.(nio|net\\.www|security)"
              + "|jdk\\.internal\\.(foreign|reflect|random|util\\.random)|tools\\.jackson|com\\.fasterxml"
              + "|org\\.springframework\\.(core\\.io\\.\\w*Resource$|util\\.(FileCopyUtils|\\w*IdGenerator)|security\\.crypto)");

  /** These read classes, the JDK's configuration, or their own log files. */
  private static final Pattern INTERNAL_FILE_READER =
      Pattern.compile(
          "(java|jdk|sun|ch\\.qos\\.logback|org\\.apache\\.(catalina|juli|logging)"
              + "|org\\.springframework\\.boot\\.(devtools|loader))\\.");

  static final String SYSTEM_TIME_METHOD = "currentTimeMillis";
  static final String MONOTONIC_TIME_METHOD = "nanoTime";

  private VolatileInputs() {}

  /**
   * Must be called inside the {@link Hook} of the read. Outside the method, libraries do not count,
   * since they check a service's token by the clock. Nor does a random UUID, which is a request id
   * and matters only if the response contains it.
   */
  static boolean isReadByApplication(boolean isInMethod) {
    return CallerClassifier.findCaller(
            type -> isAccessor(type) && (isInMethod || type != UUID.class))
        .filter(
            type ->
                isInMethod
                    ? !isFrameworkClass(type.getName(), type.getProtectionDomain())
                    : ApplicationClasses.contains(type))
        .isPresent();
  }

  /** Must be called inside {@link Hook#FILE_READ}. In the method, a framework's read counts too. */
  static boolean isFileInput(boolean isInMethod) {
    if (!isInMethod) {
      return isReadByApplication(/* isInMethod= */ false);
    }
    return CallerClassifier.findCaller(VolatileInputs::isAccessor)
        .filter(type -> !INTERNAL_FILE_READER.matcher(type.getName()).lookingAt())
        .isPresent();
  }

  /** Returns whether the direct caller of the current {@link Hook}'s method is no framework. */
  static boolean isCalledOutsideFrameworks() {
    return CallerClassifier.findCaller(_ -> false)
        .filter(type -> !isFrameworkClass(type.getName(), type.getProtectionDomain()))
        .isPresent();
  }

  /** {@link GregorianCalendar#from} overwrites the time that the constructor has read. */
  static boolean isCalendarConversion(@Nullable Object receiver) {
    return receiver instanceof GregorianCalendar
        && StackWalker.getInstance()
            .walk(
                frames ->
                    frames.anyMatch(
                        frame ->
                            frame.getClassName().equals(GregorianCalendar.class.getName())
                                && frame.getMethodName().equals("from")));
  }

  private static boolean isAccessor(Class<?> type) {
    return ACCESSOR_CLASS.matcher(type.getName()).lookingAt();
  }

  static boolean isFrameworkClass(String name, @Nullable ProtectionDomain domain) {
    return CallerClassifier.isInfrastructure(name)
        || FRAMEWORK_CLASS.matcher(name).lookingAt()
        || (name.startsWith("dev.pulsecache.spring.")
            && Hook.class.getProtectionDomain().equals(domain));
  }

  /** Returns whether the class file {@code bytes} may need {@link Hook#SYSTEM_TIME_READ}. */
  static boolean mayReadSystemTime(
      String className, @Nullable ProtectionDomain domain, byte[] bytes) {
    return !isFrameworkClass(className, domain)
        && new String(bytes, ISO_8859_1).contains(SYSTEM_TIME_METHOD);
  }

  static boolean mayReadSystemTime(Class<?> type) {
    if (type.getClassLoader() == null
        || isFrameworkClass(type.getName(), type.getProtectionDomain())) {
      return false;
    }
    try (InputStream file = type.getResourceAsStream(ClassUtils.getClassFileName(type))) {
      return file != null
          && mayReadSystemTime(type.getName(), type.getProtectionDomain(), file.readAllBytes());
    } catch (IOException _) {
      return true;
    }
  }

  /** Returns whether {@code element} creates the method reference {@code System::name}. */
  static boolean isTimeReference(CodeElement element, String name) {
    return element instanceof InvokeDynamicInstruction call
        && call.bootstrapMethod().methodName().equals("metafactory")
        && call.bootstrapArgs()
            .contains(describeTimeMethod(ClassDesc.of("java.lang.System"), name));
  }

  static DirectMethodHandleDesc describeTimeMethod(ClassDesc owner, String name) {
    return MethodHandleDesc.ofMethod(
        DirectMethodHandleDesc.Kind.STATIC, owner, name, MethodTypeDesc.of(CD_long));
  }

  static boolean isTimeCall(CodeElement element, String name) {
    return element instanceof InvokeInstruction call
        && call.name().equalsString(name)
        && call.owner().name().equalsString("java/lang/System");
  }
}
