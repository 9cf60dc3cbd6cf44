package dev.pulsecache.determinism;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.determinism.allowlist.Allowlist;
import dev.pulsecache.determinism.allowlist.ClassHierarchy;
import dev.pulsecache.determinism.allowlist.Profile;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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
    ClassHierarchy hierarchy =
        hierarchies.computeIfAbsent(
            requireNonNullElse(owner.getClassLoader(), ClassLoader.getPlatformClassLoader()),
            loader -> new ClassHierarchy(loader, type -> isApplicationClass(type, loader)));
    return getAllowlist(profile)
        .findUnlistedMember(owner.getName().replace('.', '/'), name, descriptor, hierarchy);
  }

  private static boolean isApplicationClass(String className, ClassLoader loader) {
    try {
      return ApplicationCode.contains(Class.forName(className, /* initialize= */ false, loader));
    } catch (ClassNotFoundException | LinkageError _) {
      return false;
    }
  }
}
