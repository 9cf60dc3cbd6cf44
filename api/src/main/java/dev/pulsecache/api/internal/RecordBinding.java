package dev.pulsecache.api.internal;

import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.foldArguments;
import static java.lang.invoke.MethodHandles.insertArguments;
import static java.lang.invoke.MethodHandles.permuteArguments;
import static java.lang.invoke.MethodType.methodType;

import dev.pulsecache.api.internal.PlainType.RecordOf;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;

/**
 * Binds a record with one method handle for each direction. The JVM compiles such a handle as one
 * method, in which the names and the bindings of the components are constants.
 */
final class RecordBinding extends JsonBinding {
  /** The JVM limits the parameters of a method handle. */
  static final int MAX_COMPONENT_COUNT = 100;

  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
  private static final MethodType WRITER_TYPE =
      methodType(void.class, JsonOutput.class, Object.class);

  /** The methods of {@link JsonOutput} and {@link JsonInput} that avoid boxing. */
  private record Primitive(String writerName, Class<?> writtenType, String readerName) {}

  private static final Map<Class<?>, Primitive> PRIMITIVES =
      Map.of(
          boolean.class, new Primitive("writeBoolean", boolean.class, "readBoolean"),
          short.class, new Primitive("writeLong", long.class, "readShort"),
          int.class, new Primitive("writeLong", long.class, "readInt"),
          long.class, new Primitive("writeLong", long.class, "readLong"),
          float.class, new Primitive("writeFloat", float.class, "readFloat"),
          double.class, new Primitive("writeDouble", double.class, "readDouble"));

  private final RecordOf type;

  // Set once by bindComponents, because the components of a recursive record refer to this object.
  private MethodHandle writer = MethodHandles.empty(WRITER_TYPE);
  private MethodHandle reader = MethodHandles.empty(methodType(Object.class, JsonInput.class));
  private int heapBytes = HeapSizes.HEADER_BYTES;

  RecordBinding(RecordOf type) {
    this.type = type;
  }

  /** {@code bindings} are those of the components, in their order. */
  void bindComponents(List<JsonBinding> bindings) throws ReflectiveOperationException {
    MethodHandle writeLiteral =
        LOOKUP.findVirtual(
            JsonOutput.class, "writeLiteral", methodType(void.class, JsonLiteral.class));
    MethodHandle readLiteral =
        LOOKUP.findVirtual(
            JsonInput.class, "readLiteral", methodType(void.class, JsonLiteral.class));
    var writers = new MethodHandle[bindings.size()];
    var readers = new MethodHandle[bindings.size()];
    for (int index = 0; index < bindings.size(); index++) {
      Field field = type.components.get(index).field();
      JsonLiteral prefix = createPrefix(field.getName(), index == 0);
      writers[index] =
          foldArguments(
              createFieldWriter(field, bindings.get(index)),
              insertArguments(writeLiteral, 1, prefix));
      readers[index] =
          foldArguments(
              createFieldReader(field, bindings.get(index)),
              insertArguments(readLiteral, 1, prefix));
      heapBytes += HeapSizes.measureField(field.getType());
    }
    MethodHandle constructor = LOOKUP.unreflectConstructor(type.constructor);
    if (writers.length > 0) {
      writer = concatenateWriters(List.of(writers));
    }
    // The filters run from left to right, and all get the same input.
    reader =
        permuteArguments(
                filterArguments(constructor, 0, readers),
                methodType(constructor.type().returnType(), JsonInput.class),
                new int[readers.length])
            .asType(reader.type());
  }

  /** Returns the text before the value of a component. */
  static JsonLiteral createPrefix(String name, boolean isFirst) {
    return new JsonLiteral((isFirst ? "" : ",") + JsonOutput.quoteString(name) + ":");
  }

  /** A balanced tree stays within the JVM's limit on the depth of inlining. */
  private static MethodHandle concatenateWriters(List<MethodHandle> writers) {
    int middle = writers.size() / 2;
    return middle == 0
        ? writers.getFirst()
        : foldArguments(
            concatenateWriters(writers.subList(middle, writers.size())),
            concatenateWriters(writers.subList(0, middle)));
  }

  private static MethodHandle createFieldWriter(Field field, JsonBinding binding)
      throws ReflectiveOperationException {
    Primitive primitive = PRIMITIVES.get(field.getType());
    MethodHandle valueWriter =
        primitive == null
            ? LOOKUP.findVirtual(JsonBinding.class, "writeNullable", WRITER_TYPE).bindTo(binding)
            : LOOKUP.findVirtual(
                JsonOutput.class,
                primitive.writerName,
                methodType(void.class, primitive.writtenType));
    MethodType getterType = methodType(valueWriter.type().parameterType(1), Object.class);
    return filterArguments(valueWriter, 1, LOOKUP.unreflectGetter(field).asType(getterType));
  }

  private static MethodHandle createFieldReader(Field field, JsonBinding binding)
      throws ReflectiveOperationException {
    Primitive primitive = PRIMITIVES.get(field.getType());
    return primitive == null
        ? LOOKUP
            .findVirtual(
                JsonBinding.class, "readNullable", methodType(Object.class, JsonInput.class))
            .bindTo(binding)
            .asType(methodType(field.getType(), JsonInput.class))
        : LOOKUP.findVirtual(JsonInput.class, primitive.readerName, methodType(field.getType()));
  }

  @Override
  void writeValue(JsonOutput output, Object value) {
    JsonInput.require(
        value.getClass() == type.constructor.getDeclaringClass()
            && (type.isTransparent || type.isPreservedByCopy(value)));
    output.enterContainer();
    output.writeByte('{');
    try {
      writer.invokeExact(output, value);
    } catch (Throwable e) {
      throw toUnchecked(e);
    }
    output.writeByte('}');
    output.exitContainer();
  }

  @Override
  Object readValue(JsonInput input) {
    input.enterContainer();
    input.readByte('{');
    Object value;
    try {
      value = (Object) reader.invokeExact(input);
    } catch (Throwable e) {
      throw toUnchecked(e);
    }
    input.readByte('}');
    input.exitContainer();
    input.heapBytes += heapBytes;
    return value;
  }

  private static RuntimeException toUnchecked(Throwable failure) {
    if (failure instanceof Error error) {
      throw error;
    }
    return failure instanceof RuntimeException unchecked
        ? unchecked
        : new UnsupportedJsonException();
  }
}
