package dev.pulsecache.determinism.allowlist;

import static java.util.stream.Collectors.joining;

import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;

/**
 * A method, constructor or field of an unspecified class, in the notation of the entry files.
 *
 * @param parameters the simple names of the parameter types, as in {@code (String,int[])}; empty
 *     for a field
 */
record Member(String name, String parameters) {
  static final String CONSTRUCTOR_NAME = "new";

  static Member create(String name, String descriptor) {
    return new Member(
        name.equals(ConstantDescs.INIT_NAME) ? CONSTRUCTOR_NAME : name,
        descriptor.startsWith("(")
            ? MethodTypeDesc.ofDescriptor(descriptor).parameterList().stream()
                .map(ClassDesc::displayName)
                .collect(joining(",", "(", ")"))
            : "");
  }

  @Override
  public String toString() {
    return name + parameters;
  }
}
