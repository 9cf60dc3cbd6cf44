package dev.pulsecache.api.internal;

import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;

/**
 * Writes a property if its {@link PresenceFlags} are set. Otherwise it omits only an empty value,
 * because the callee's initializer may compute another one, such as its own time or tenant.
 */
final class PresenceWriter extends BeanPropertyWriter {
  /** The counterparts of {@link AllFieldsJson#MAPPERS}. */
  static final List<JsonMapper> EXACT_MAPPERS = createMappers(/* omitsOnlyNull= */ false);

  /** For a patch that holds an empty value without its flag, in place of its initial one. */
  static final List<JsonMapper> NULL_ONLY_MAPPERS = createMappers(/* omitsOnlyNull= */ true);

  private final boolean omitsOnlyNull;

  /** Without the prefix of an unwrapped object. */
  private final String declaredName;

  private PresenceWriter(
      BeanPropertyWriter base, PropertyName name, String declaredName, boolean omitsOnlyNull) {
    super(base, name);
    this.declaredName = declaredName;
    this.omitsOnlyNull = omitsOnlyNull;
  }

  private static List<JsonMapper> createMappers(boolean omitsOnlyNull) {
    var module =
        new SimpleModule("pulse-presence").setSerializerModifier(new Installer(omitsOnlyNull));
    return AllFieldsJson.MAPPERS.stream()
        .map(mapper -> mapper.rebuild().addModule(module).build())
        .toList();
  }

  @Override
  protected BeanPropertyWriter _new(PropertyName name) {
    return new PresenceWriter(this, name, declaredName, omitsOnlyNull);
  }

  @Override
  public void serializeAsProperty(
      Object bean, JsonGenerator generator, SerializationContext context) throws Exception {
    Boolean isGiven = PresenceFlags.findPresence(bean, declaredName);
    // A null Optional is never a given one.
    if (isGiven == null
        || (get(bean) == null
            ? getType().isReferenceType()
            : isGiven || omitsOnlyNull || !isEmptyValue(get(bean), context))) {
      super.serializeAsProperty(bean, generator, context);
    } else if (isGiven) {
      generator.writeNullProperty(getName());
    }
  }

  private static boolean isEmptyValue(Object value, SerializationContext context) {
    return switch (value) {
      case Boolean flag -> !flag;
      case Number number -> number.doubleValue() == 0;
      default ->
          context.findPrimaryPropertySerializer(value.getClass(), null).isEmpty(context, value);
    };
  }

  private static final class Installer extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;

    private final boolean omitsOnlyNull;

    Installer(boolean omitsOnlyNull) {
      this.omitsOnlyNull = omitsOnlyNull;
    }

    @Override
    public List<BeanPropertyWriter> changeProperties(
        SerializationConfig config,
        BeanDescription.Supplier description,
        List<BeanPropertyWriter> writers) {
      writers.replaceAll(
          writer ->
              writer.getClass() == BeanPropertyWriter.class
                  ? new PresenceWriter(
                      writer, writer.getFullName(), writer.getName(), omitsOnlyNull)
                  : writer);
      return writers;
    }
  }
}
