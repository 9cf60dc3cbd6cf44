package dev.pulsecache.determinism;

import java.lang.invoke.MethodHandles.Lookup;

/** The method of the application that contains a checked instruction. */
record Location(String className, String methodName) {
  Location(Lookup caller, String methodName) {
    this(caller.lookupClass().getName(), methodName);
  }

  /** Returns the name by which a user declares the method as trusted. */
  String getMemberName() {
    String name = methodName.replaceFirst("^lambda\\$(.+)\\$\\d+$", "$1");
    return className + "." + (name.equals("<init>") ? "new" : name);
  }
}
