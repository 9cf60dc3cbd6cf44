package dev.pulsecache.spring.instrumentation;

import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;

/**
 * One element of {@link Hook#targets}. Many targets are internal methods, which a new version of a
 * library may rename. The checks here reject such a version, since the hook would miss its events.
 *
 * @param className an internal class name, or its suffix
 */
public record HookTarget(Hook hook, Selector selector, String className, List<String> methodNames) {
  enum Selector {
    CLASS,
    SUFFIX,
    DIRECT_SUBTYPES,
    PLUGINS
  }

  public static HookTarget parse(Hook hook, String text) {
    List<String> words = List.of(text.split(" "));
    Selector selector =
        switch (text.charAt(0)) {
          case '*' -> Selector.SUFFIX;
          case '+' -> Selector.DIRECT_SUBTYPES;
          case '?' -> Selector.PLUGINS;
          default -> Selector.CLASS;
        };
    return new HookTarget(
        hook,
        selector,
        words.getFirst().substring(selector == Selector.CLASS ? 0 : 1),
        words.subList(1, words.size()));
  }

  public static List<HookTarget> listTargets() {
    List<HookTarget> targets = new ArrayList<>();
    for (Hook hook : Hook.values()) {
      hook.targets.forEach(text -> targets.add(parse(hook, text)));
    }
    return targets;
  }

  /** Runs for every class that loads, so it must load none. */
  public boolean matchesClass(
      String internalName, List<String> supertypeNames, @Nullable ProtectionDomain domain) {
    if (selector == Selector.PLUGINS) {
      return Plugins.isPlugin(internalName, supertypeNames, domain);
    } else if (selector == Selector.DIRECT_SUBTYPES) {
      return supertypeNames.contains(className);
    }
    return selector == Selector.SUFFIX
        ? internalName.endsWith(className)
        : internalName.equals(className);
  }

  public boolean matchesMethod(MethodModel method) {
    if (selector == Selector.PLUGINS) {
      return method.code().isPresent()
          && !method.flags().has(AccessFlag.STATIC)
          && !method.flags().has(AccessFlag.PRIVATE)
          && !method.methodName().equalsString("<init>");
    }
    for (String name : methodNames) {
      if (matchesName(method, name)) {
        return true;
      }
    }
    return false;
  }

  private static boolean matchesName(MethodModel method, String name) {
    String ownName = method.methodName().stringValue();
    if (method.code().isEmpty()) {
      return false;
    } else if (name.endsWith(")")) {
      return (ownName + method.methodTypeSymbol().displayDescriptor()).startsWith(name);
    }
    return name.endsWith("*") ? ownName.startsWith(name.replace("*", "")) : name.equals(ownName);
  }

  /** Throws unless {@code model}, a class that this target matches, has all of its methods. */
  public void checkMethods(ClassModel model) {
    if (selector == Selector.DIRECT_SUBTYPES || selector == Selector.PLUGINS) {
      return; // A subtype may inherit them.
    }
    for (String name : methodNames) {
      boolean isDeclared = false;
      for (MethodModel method : model.methods()) {
        isDeclared |= matchesName(method, name);
      }
      if (!isDeclared) {
        throw createMismatch("method " + model.thisClass().asInternalName() + "." + name);
      }
    }
  }

  /**
   * Throws if the target's library is present without the class, or without a method of a
   * supertype. Loads a class of the JDK, which would not be transformed if it first loaded inside
   * the transformer.
   */
  public void checkClass(ClassLoader loader) {
    boolean isJdkClass = className.matches("(java|jdk|sun)/.*");
    if (selector == Selector.SUFFIX
        || selector == Selector.PLUGINS
        || !(isJdkClass || hasPackage(loader))) {
      return;
    } else if (loader.getResource(className + ClassUtils.CLASS_FILE_SUFFIX) == null) {
      throw createMismatch("class " + className);
    } else if (selector == Selector.CLASS && !isJdkClass) {
      return;
    }
    Class<?> type =
        ClassUtils.resolveClassName(ClassUtils.convertResourcePathToClassName(className), loader);
    if (selector == Selector.DIRECT_SUBTYPES) {
      Set<String> names =
          Stream.of(type.getMethods()).map(Method::getName).collect(Collectors.toSet());
      for (String name : methodNames) {
        if (!names.contains(name)) {
          throw createMismatch("method " + className + "." + name);
        }
      }
    }
  }

  private boolean hasPackage(ClassLoader loader) {
    return loader.getResource(className.substring(0, className.lastIndexOf('/') + 1)) != null;
  }

  private IllegalStateException createMismatch(String member) {
    return new IllegalStateException(
        "the hook %s needs the %s, which this version of its library lacks"
            .formatted(hook, member.replace('/', '.')));
  }
}
