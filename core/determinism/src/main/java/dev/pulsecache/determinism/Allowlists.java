package dev.pulsecache.determinism;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.determinism.allowlist.Allowlist;
import dev.pulsecache.determinism.allowlist.ClassHierarchy;
import dev.pulsecache.determinism.allowlist.Profile;
import dev.pulsecache.determinism.allowlist.ReadOnlyCode;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.Date;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This JVM's copy of each allowlist, applied to loaded classes. Thread-safe. */
final class Allowlists {
  private static final Map<Profile, Allowlist> ALLOWLISTS = new EnumMap<>(Profile.class);
  private static final Map<ClassLoader, ClassHierarchy> hierarchies = new ConcurrentHashMap<>();

  static {
    for (Profile profile : Profile.values()) {
      ALLOWLISTS.put(profile, Allowlist.load(profile));
    }
  }

  private Allowlists() {}

  static Allowlist getAllowlist(Profile profile) {
    return requireNonNull(ALLOWLISTS.get(profile));
  }

  /** Returns the name of the member if {@code profile} does not permit it, or else null. */
  static @Nullable String findUnlistedMember(
      Profile profile, Class<?> owner, String name, String descriptor) {
    if (owner.isEnum() && !ApplicationCode.contains(owner) && !permitsType(profile, owner)) {
      return owner.getName() + "." + name;
    }
    ClassHierarchy hierarchy =
        hierarchies.computeIfAbsent(
            requireNonNullElse(owner.getClassLoader(), ClassLoader.getPlatformClassLoader()),
            loader -> new ClassHierarchy(loader, type -> isApplicationClass(type, loader)));
    return getAllowlist(profile)
        .findUnlistedMember(owner.getName().replace('.', '/'), name, descriptor, hierarchy);
  }

  static @Nullable String findUnlistedMethod(Profile profile, Method method) {
    var type = MethodType.methodType(method.getReturnType(), method.getParameterTypes());
    return findUnlistedMember(
        profile, method.getDeclaringClass(), method.getName(), type.descriptorString());
  }

  /** Returns whether a library may create and inspect instances of {@code type}, a library's. */
  static boolean permitsType(Profile profile, Class<?> type) {
    boolean isJdkClass = ApplicationCode.isJdkClass(type);
    if (type == Class.class
        || (JacksonTypes.isJacksonClass(type) && type.getSimpleName().equals("JavaType"))) {
      return false; // JSON would select a class by its name.
    } else if (type.isPrimitive()
        || type == Void.class
        || JacksonTypes.isJacksonClass(type)
        || (isJdkClass && (type.isInterface() || type.isEnum()))) {
      return true;
    } else if (getAllowlist(profile).containsClass(type)) {
      // Libraries know that Date's default constructor reads the clock, and do not call it.
      return !isJdkClass || type == Date.class || !hasUnlistedDefaultConstructor(profile, type);
    }
    return type.isEnum() && !hasReachableCode(type);
  }

  private static boolean hasUnlistedDefaultConstructor(Profile profile, Class<?> type) {
    return Stream.of(type.getConstructors()).anyMatch(code -> code.getParameterCount() == 0)
        && findUnlistedMember(profile, type, "<init>", "()V") != null;
  }

  /** Returns whether a permitted call can run the enum's own code, or read its fields. */
  private static boolean hasReachableCode(Class<?> enumClass) {
    return Stream.concat(
            Stream.of(enumClass),
            Stream.ofNullable(enumClass.getPermittedSubclasses()).flatMap(Stream::of))
        .anyMatch(
            type ->
                type.getInterfaces().length > 0
                    || JacksonTypes.listAnnotations(type).findAny().isPresent()
                    || Stream.of(type.getDeclaredMethods())
                        .anyMatch(method -> method.getName().equals("toString")));
  }

  static ReadOnlyCode createReadOnlyCode(Class<?> applicationClass) {
    ClassLoader loader = applicationClass.getClassLoader();
    return new ReadOnlyCode(loader, type -> isApplicationClass(type, loader));
  }

  private static boolean isApplicationClass(String className, ClassLoader loader) {
    try {
      return ApplicationCode.contains(Class.forName(className, /* initialize= */ false, loader));
    } catch (ClassNotFoundException | LinkageError _) {
      return false;
    }
  }
}
