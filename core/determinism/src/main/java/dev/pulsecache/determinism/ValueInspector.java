package dev.pulsecache.determinism;

import dev.pulsecache.determinism.CodePolicy.Defect;
import dev.pulsecache.determinism.allowlist.Profile;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One check of everything that a shared value or a type leads to. Confined to one thread. */
final class ValueInspector {
  /**
   * @param defect why no run may use the value, or null
   * @param hasMapper whether the value leads to a mapper, which may read any field by reflection
   * @param mutableClass if not null, the value is permitted only because each read of a field that
   *     leads to this class has a hook
   */
  record Inspection(@Nullable Defect defect, boolean hasMapper, @Nullable Class<?> mutableClass) {
    static final Inspection UNRESTRICTED = new Inspection(null, /* hasMapper= */ false, null);

    boolean isUnrestricted() {
      return defect == null && !hasMapper && mutableClass == null;
    }
  }

  /** Whether every read of an instance's state passes a hook, so sharing it needs no check. */
  private static final ClassValue<Boolean> IS_CHECKED_ON_READ =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          Class<?> base = type;
          while (!base.isHidden() && !base.isInterface() && ApplicationCode.contains(base)) {
            base = base.getSuperclass();
          }
          return (base == Object.class || base == Enum.class) && listCodecFields(type).isEmpty();
        }
      };

  private static final ClassValue<Boolean> IS_APPLICATION_PROXY =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return CodePolicy.getDefault(Profile.JAVA_HANDLER).sharedValues.isApplicationProxy(type);
        }
      };

  private static final ClassValue<Boolean> IS_MAPPER =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return JacksonTypes.isMapper(type);
        }
      };

  private static final ClassValue<Boolean> IS_CONFIGURED =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return JacksonTypes.isConfigured(type);
        }
      };

  private final CodePolicy policy;
  private final Predicate<Object> isTracked;
  private final Set<Object> visitedTokens = Collections.newSetFromMap(new IdentityHashMap<>(4));
  private @Nullable Defect defect;
  private @Nullable Class<?> mutableClass;
  private boolean hasMapper;

  /** Whether a declaration states that the arrays and JDK collections in the value never change. */
  private final boolean isDeclared;

  /** If so, the result holds for one run only. */
  boolean hasTrackedPart;

  ValueInspector(CodePolicy policy, Predicate<Object> isTracked, boolean isDeclared) {
    this.isDeclared = isDeclared;
    this.policy = policy;
    this.isTracked = isTracked;
  }

  /**
   * Returns the checked fields that a mapper with the default configuration may read by reflection:
   * the public ones, or all if the class has or inherits any annotation of Jackson.
   */
  static List<Field> listCodecFields(Class<?> type) {
    List<Field> fields =
        JacksonTypes.listSupertypes(type)
            .filter(ApplicationCode::contains)
            .flatMap(declaringClass -> Stream.of(declaringClass.getDeclaredFields()))
            .filter(field -> !Modifier.isStatic(field.getModifiers()))
            .filter(FieldAccess::isChecked)
            .toList();
    return !fields.isEmpty() && JacksonTypes.listAnnotations(type).findAny().isPresent()
        ? fields
        : fields.stream().filter(field -> Modifier.isPublic(field.getModifiers())).toList();
  }

  Inspection inspectValue(Object value) {
    try (var _ = CheckedRun.suspend()) {
      if (value instanceof BoundTypes types) {
        visitTypes(types);
      } else if (value instanceof MapperConfiguration configuration) {
        visitConfiguration(configuration);
      } else {
        visitValue(value);
      }
    } catch (LinkageError _) {
      recordDefect(new Defect(value.getClass(), null)); // The type of one of its fields is missing.
    }
    // Spring's beans are mutable, and are serialized only by mistake.
    return policy.profile != Profile.SPRING
        ? new Inspection(defect, hasMapper, mutableClass)
        : new Inspection(defect, /* hasMapper= */ false, null);
  }

  /** Keeps a defect that no expiry accounts for. */
  private void recordDefect(Defect next) {
    if (defect == null || defect.isCoveredByExpiry()) {

      defect = next;
    }
  }

  private void visitValue(Object value) {
    Class<?> type = policy.sharedValues.findMutableClass(value, this::isExempt, this::visitPart);
    if (type != null) {
      recordDefect(new Defect(type, null));
    }
  }

  private boolean isExempt(Object part) {
    Class<?> type = part.getClass();
    Violation call = type.isHidden() ? findUnlistedReference(type, policy) : null;
    if (call != null) {
      recordDefect(new Defect(type, call));
    }
    if (isDeclared && isContainer(part) && !policy.sharedValues.isImmutableContainer(part)) {
      if (visitedTokens.add(part)) {
        visitElements(part);
      }
      return true;
    }
    if (IS_CHECKED_ON_READ.get(type)) {
      if (mutableClass == null && policy.profile != Profile.SPRING) {
        mutableClass = policy.sharedValues.findMutableClass(part, _ -> false);
      }
      return true;
    }
    boolean isTrackedPart = isTracked.test(part);
    hasTrackedPart |= isTrackedPart;
    return isTrackedPart;
  }

  /** Returns whether a run can reach the parts of {@code value} without passing a hook. */
  static boolean hasUncheckedParts(Object value) {
    Class<?> type = value.getClass();
    return isContainer(value)
        || value instanceof Optional
        || IS_APPLICATION_PROXY.get(type)
        || ((type.isRecord() || type.isHidden()) && ApplicationCode.contains(type));
  }

  private static boolean isContainer(Object value) {
    return value.getClass().isArray()
        || ((value instanceof Collection || value instanceof Map)
            && ApplicationCode.isJdkClass(value.getClass()));
  }

  private void visitElements(Object container) {
    List<@Nullable Object> elements = new ArrayList<>();
    try {
      switch (container) {
        case Object[] array -> elements.addAll(Arrays.asList(array));
        case Collection<?> collection -> elements.addAll(collection);
        case Map<?, ?> map -> {
          elements.addAll(map.keySet());
          elements.addAll(map.values());
        }
        default -> {}
      }
    } catch (ConcurrentModificationException | IndexOutOfBoundsException _) {
      recordDefect(new Defect(container.getClass(), null));
    }
    visitValue(elements.stream().filter(Objects::nonNull).toList());
  }

  private void visitPart(Object part) {
    if (part instanceof Class<?> type) {
      if (!policy.trustsClass(type)) {
        visitTypes(BoundTypes.findForType(type));
      }
      return;
    }
    checkClients(part);
    hasMapper |= IS_MAPPER.get(part.getClass());
    BoundTypes types = BoundTypes.findForInstance(part.getClass());
    if (!types.isEmpty() && !policy.trustsClass(part.getClass())) {
      visitTypes(types);
    }
    List<?> tokens = TypeTokens.listParts(part);
    boolean isConfigured = IS_CONFIGURED.get(part.getClass());
    if ((isConfigured || !tokens.isEmpty()) && visitedTokens.add(part)) {
      tokens.forEach(this::visitPart);
      if (isConfigured) {
        visitConfiguration(new MapperConfiguration(part));
      }
    }
  }

  private void checkClients(Object part) {
    Class<?> type = part.getClass();
    boolean hasUncheckedParts =
        policy.sharedValues.isImmutableContainer(part)
            || ((type.isRecord() || type.isHidden())
                && ApplicationCode.contains(type)
                && !policy.trustsClass(type));
    Object client = hasUncheckedParts && !isDeclared ? Clients.findUntypedClient(part) : null;
    Violation violation =
        client == null
            ? null
            : Clients.findViolation(
                policy, "A shared " + ApplicationCode.getSourceClassName(type), client.getClass());
    if (violation != null) {
      recordDefect(new Defect(Object.class, violation));
    }
  }

  private void visitConfiguration(MapperConfiguration configuration) {
    configuration.namedClasses.forEach(this::visitPart);
    configuration.sharedValues.forEach(this::visitValue);
    configuration.unlistedSettings.forEach(this::checkSetting);
    // A Java handler's run may not have a mapper together with any mutable shared object.
    if (policy.profile == Profile.SPRING) {
      configuration.visibilitySettings.forEach(this::checkSetting);
    }
  }

  private void checkSetting(String member) {
    if (!policy.trustsMember(member)) {
      String message =
          ("It uses Jackson with %s, through which Jackson can reach code or state that is not"
                  + " checked. %s")
              .formatted(member.replace(".*", ""), policy.profile.describeDeclaration(member));
      recordDefect(
          new Defect(Object.class, new Violation(Violation.Kind.UNLISTED_CALL, member, message)));
    }
  }

  private void visitTypes(BoundTypes types) {
    for (Class<?> type : types.unlistedClasses) {
      if (!Allowlists.permitsType(policy.profile, type)) {
        checkDeclared(type, type.getName() + ".*");
      }
    }
    for (Method getter : types.inheritedGetters) {
      String member = Allowlists.findUnlistedMethod(policy.profile, getter);
      if (member != null) {
        checkDeclared(getter.getDeclaringClass(), member);
      }
    }
    types.unlistedSettings.forEach(this::checkSetting);
    types.enumClasses.stream().filter(visitedTokens::add).forEach(this::visitConstants);
  }

  private void checkDeclared(Class<?> type, String member) {
    if (!policy.trustsMember(member)) {
      String message =
          ("It uses the type %s, whose code is not checked, and which a codec or another library"
                  + " can call by reflection. %s")
              .formatted(type.getName(), policy.profile.describeDeclaration(member));
      recordDefect(new Defect(type, new Violation(Violation.Kind.UNLISTED_CALL, member, message)));
    }
  }

  /** Reads the fields, because {@code values()} has a hook that leads here. */
  private void visitConstants(Class<?> enumClass) {
    for (Field field : enumClass.getDeclaredFields()) {
      if (field.isEnumConstant()) {
        Object constant = field.trySetAccessible() ? FieldAccess.readValue(field, null) : null;
        if (constant == null) { // The class is being initialized.
          recordDefect(new Defect(enumClass, null));
        } else {
          visitValue(constant);
        }
      }
    }
  }

  /**
   * The class of a method reference cannot be instrumented, and does not tell its target. So each
   * expression that may have created it must be permitted.
   */
  static @Nullable Violation findUnlistedReference(Class<?> lambdaClass, CodePolicy policy) {
    if (!(ApplicationCode.findOutcome(lambdaClass)
        instanceof ClassInstrumenter.Instrumented(List<MethodReference> references))) {
      return null;
    }
    return references.stream()
        .filter(reference -> reference.mayCreate(lambdaClass))
        .flatMap(reference -> Stream.ofNullable(reference.findViolation(lambdaClass, policy)))
        .min(Comparator.comparing(Violation::isCoveredByExpiry))
        .orElse(null);
  }
}
