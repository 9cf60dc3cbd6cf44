package dev.pulsecache.api.internal;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.pulsecache.api.internal.RowSchema.Node;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.AnnotationIntrospector;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.deser.AbstractDeserializer;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.jdk.JDKKeySerializers;

/**
 * Traverses a type as Jackson maps it. Refuses one whose encoding would not decode to the same
 * value, and builds its {@link RowSchema}.
 */
final class TypeInspector {
  private static final Set<JsonTypeInfo.As> PROPERTY_INCLUSIONS =
      Set.of(JsonTypeInfo.As.PROPERTY, JsonTypeInfo.As.EXISTING_PROPERTY);

  /** The same class has one more field where it is a polymorphic subtype. */
  private record BeanKey(JavaType type, @Nullable String typeProperty) {}

  private final DeserializationContext decoding = JacksonInternals.createDecodingContext();
  private final SerializationContext encoding = JacksonInternals.createEncodingContext();
  private final List<Node> nodes = new ArrayList<>();
  private final Map<BeanKey, Integer> beanIndexes = new HashMap<>();
  private final Map<Integer, Map<String, JavaType>> writtenFieldsByIndex = new HashMap<>();
  private final Set<String> derivedNames = new HashSet<>();
  private final Class<?> rootType;
  private String location = "";

  private final Set<Class<?>> observedClasses;
  private boolean hasUnlistedSubtypes;
  private boolean hasCustomMapping;
  private boolean isMapType;

  /** {@code observedClasses} are the candidates for subtypes whose id is their class name. */
  TypeInspector(Class<?> rootType, Set<Class<?>> observedClasses) {
    this.observedClasses = observedClasses;
    this.rootType = rootType;
  }

  /**
   * Returns the schema of the root type, or null if it contains no record, bean or custom mapping.
   *
   * @throws IllegalArgumentException if the type is unusable
   */
  @Nullable RowSchema createSchema() {
    try {
      int rootIndex = visitType(CanonicalJson.MAPPER.constructType(rootType), null, null);
      return rootIndex == RowSchema.OPAQUE && !hasCustomMapping
          ? null
          : new RowSchema(rootIndex, nodes, hasCustomMapping ? Set.of() : null);
    } catch (JacksonException e) {
      throw createError(e.getOriginalMessage());
    }
  }

  /** Returns whether the result of {@link #createSchema} depends on the observed classes. */
  boolean hasUnlistedSubtypes() {
    return hasUnlistedSubtypes;
  }

  /** {@code schema} is the result of {@link #createSchema}. */
  SkippedFields createSkippedFields(RowSchema schema) {
    return new SkippedFields(schema, writtenFieldsByIndex, derivedNames);
  }

  /** Implements {@link JsonCodec#isMapType}, after {@link #createSchema}. */
  boolean isMapType() {
    return isMapType;
  }

  /** Returns the index of the type's node, or {@link RowSchema#OPAQUE}. */
  private int visitType(
      JavaType type,
      @Nullable AnnotatedMember member,
      @Nullable TypeDeserializer declaredSubtypes) {
    if (type.getValueHandler() != null) {
      return visitCustomMapping();
    }
    TypeDeserializer subtypes =
        declaredSubtypes != null ? declaredSubtypes : decoding.findTypeDeserializer(type);
    return subtypes == null
        ? visitClass(type, member, null)
        : visitSubtypes(type, member, subtypes);
  }

  private int visitClass(
      JavaType type, @Nullable AnnotatedMember member, @Nullable String typeProperty) {
    checkJacksonVersion(type.getRawClass());
    Arrays.stream(type.getRawClass().getAnnotations())
        .forEach(annotation -> checkJacksonVersion(annotation.annotationType()));
    ValueDeserializer<?> deserializer = decoding.findNonContextualValueDeserializer(type);
    if (deserializer instanceof AbstractDeserializer) {
      throw createError(
          "%s is abstract; annotate it with @JsonTypeInfo(use = Id.SIMPLE_NAME)"
              .formatted(type.getRawClass().getName()));
    }
    if (deserializer instanceof BeanDeserializerBase bean) {
      int index = visitBean(new BeanKey(type, typeProperty), bean);
      return index != RowSchema.OPAQUE && hasArrayShape(type, member)
          ? addNode(new Node.Tuple(index, listEncodedNames(type)))
          : index;
    }
    JavaType content = findContentType(type);
    if (hasCustomDeserializer(type)) {
      return visitCustomMapping();
    }
    if (content == null) {
      return RowSchema.OPAQUE;
    }
    if (type.isMapLikeType()) {
      checkMapKey(type.getKeyType());
    }
    int contentIndex = visitType(content, member, (TypeDeserializer) content.getTypeHandler());
    boolean isSortedSet = type.isTypeOrSubTypeOf(SortedSet.class);
    return (contentIndex == RowSchema.OPAQUE && !isSortedSet) || type.isReferenceType()
        ? contentIndex
        : addNode(new Node.Container(contentIndex, isSortedSet));
  }

  private boolean hasArrayShape(JavaType type, @Nullable AnnotatedMember member) {
    JsonFormat format = member == null ? null : member.getAnnotation(JsonFormat.class);
    if (format == null || format.shape() == JsonFormat.Shape.ANY) {
      format =
          decoding.introspectBeanDescription(type).getClassInfo().getAnnotation(JsonFormat.class);
    }
    return format != null && format.shape() == JsonFormat.Shape.ARRAY;
  }

  private List<String> listEncodedNames(JavaType type) {
    List<String> names = new ArrayList<>();
    encoding
        .findValueSerializer(type)
        .properties()
        .forEachRemaining(field -> names.add(field.getName()));
    return names;
  }

  private int visitCustomMapping() {
    hasCustomMapping = true;
    return RowSchema.OPAQUE;
  }

  private int visitSubtypes(JavaType type, @Nullable AnnotatedMember member, TypeDeserializer ids) {
    boolean hasProperty =
        ids.getTypeInclusion() != null && PROPERTY_INCLUSIONS.contains(ids.getTypeInclusion());
    String typeProperty = hasProperty ? ids.getPropertyName() : null;
    Map<String, Integer> indexesById = new TreeMap<>();
    JsonTypeInfo.Id mechanism = ids.getTypeIdResolver().getMechanism();
    boolean isDeduced = ids.getTypeInclusion() == null || JacksonInternals.deducesType(ids);
    // The application's resolver may select subtypes that no declaration lists.
    hasCustomMapping |= mechanism == JsonTypeInfo.Id.CUSTOM;
    List<NamedType> subtypes =
        new ArrayList<>(
            decoding
                .getConfig()
                .getSubtypeResolver()
                .collectAndResolveSubtypesByClass(decoding.getConfig(), member, type));
    // That list has only one name per class.
    decoding
        .getConfig()
        .getSubtypeResolver()
        .collectAndResolveSubtypesByTypeId(decoding.getConfig(), member, type)
        .stream()
        .filter(subtype -> subtype.hasName() && !subtypes.contains(subtype))
        .forEach(subtypes::add);
    if (!isDeduced
        && (mechanism == JsonTypeInfo.Id.CLASS || mechanism == JsonTypeInfo.Id.MINIMAL_CLASS)) {
      hasUnlistedSubtypes = true;
      observedClasses.forEach(observed -> subtypes.add(new NamedType(observed)));
    }
    for (NamedType subtype : subtypes) {
      Class<?> subclass = subtype.getType();
      if (!Modifier.isAbstract(subclass.getModifiers()) && type.isTypeOrSuperTypeOf(subclass)) {
        int index =
            visitClass(decoding.constructSpecializedType(type, subclass), null, typeProperty);
        String id =
            subtype.hasName()
                ? subtype.getName()
                : ids.getTypeIdResolver().idFromValueAndType(decoding, null, subclass);
        indexesById.put(String.valueOf(id), index);
      }
    }
    if (indexesById.isEmpty()
        && (mechanism == JsonTypeInfo.Id.NAME || mechanism == JsonTypeInfo.Id.SIMPLE_NAME)) {
      throw createError(
          "%s has no known subtype; make it sealed, or annotate it with @JsonSubTypes"
              .formatted(type.getRawClass().getName()));
    }
    if (isDeduced || ids.getTypeInclusion() == JsonTypeInfo.As.EXTERNAL_PROPERTY) {
      return addNode(new Node.Deduction(List.copyOf(indexesById.values())));
    }
    if (typeProperty == null) {
      return addNode(new Node.Wrapper(indexesById));
    }
    if (ids.getDefaultImpl() != null) {
      indexesById.put(RowSchema.UNKNOWN_TYPE_ID, addNode(visitDefaultSubtype(type, member, ids)));
    }
    return addNode(new Node.Union(typeProperty, indexesById));
  }

  /** A default subtype stands for an unlisted id only if it keeps that id in a field. */
  private Node visitDefaultSubtype(
      JavaType type, @Nullable AnnotatedMember member, TypeDeserializer ids) {
    JsonTypeInfo info = findTypeInfo(type, member);
    if (info != null
        && info.visible()
        && info.include() == JsonTypeInfo.As.EXISTING_PROPERTY
        && type.isTypeOrSuperTypeOf(ids.getDefaultImpl())) {
      JavaType subtype = decoding.constructSpecializedType(type, ids.getDefaultImpl());
      if (decoding.findNonContextualValueDeserializer(subtype) instanceof BeanDeserializerBase bean
          && bean.hasProperty(ids.getPropertyName())) {
        int index = visitClass(subtype, null, ids.getPropertyName());
        if (index != RowSchema.OPAQUE) {
          return nodes.get(index);
        }
      }
    }
    return new Node.Bean(Map.of(), Map.of());
  }

  private int visitBean(BeanKey key, BeanDeserializerBase bean) {
    Integer knownIndex = beanIndexes.get(key);
    if (knownIndex != null) {
      return knownIndex;
    }
    Class<?> type = key.type().getRawClass();
    var instantiator = bean.getValueInstantiator();
    if (!instantiator.canInstantiate()) {
      throw createError(
          "%s has no usable constructor; make it a record, or annotate one with @JsonCreator"
              .formatted(type.getName()));
    }
    BeanDescription description = encoding.introspectBeanDescription(key.type());
    ValueSerializer<?> serializer = encoding.findValueSerializer(key.type());
    if (hasCustomSerializer(description)) {
      return visitCustomMapping();
    }
    AnnotatedMember valueAccessor = description.findJsonValueAccessor();
    if (valueAccessor != null) {
      JavaType valueType = valueAccessor.getType();
      isMapType |=
          type == rootType
              && valueType.hasRawClass(Map.class)
              && valueType.getKeyType().hasRawClass(String.class)
              && !valueAccessor.hasAnnotation(JsonSerialize.class);
      // The accessor may build its map or tree from a fixed set of fields.
      hasCustomMapping |=
          valueType.isContainerType()
              || valueType.isJavaLangObject()
              || valueType.isTypeOrSubTypeOf(JsonNode.class);
      beanIndexes.put(key, RowSchema.OPAQUE); // Ends a recursion.
      int valueIndex = visitType(valueType, valueAccessor, null);
      beanIndexes.put(key, valueIndex);
      return valueIndex;
    }
    if (instantiator.canCreateUsingDelegate()
        && instantiator.getDelegateCreator() instanceof AnnotatedMethod
        && !Modifier.isFinal(type.getModifiers())) {
      hasCustomMapping = true; // The factory may return any subclass.
      Map<String, Integer> droppedFields = new TreeMap<>();
      listDroppedNames(key.type()).forEach(name -> droppedFields.put(name, RowSchema.OPAQUE));
      return addNode(new Node.OpenBean(droppedFields));
    }
    boolean hasAnyGetter = description.findAnyGetter() != null;
    if (!serializer.properties().hasNext() && !hasAnyGetter && hasInstanceFields(type)) {
      throw createError(type.getName() + " has fields, but no getter or public field to encode");
    }
    hasCustomMapping |= hasAnyGetter;
    Map<String, Integer> fields = new TreeMap<>();
    Map<String, String> namesByAlias = new TreeMap<>();
    int index =
        addNode(hasAnyGetter ? new Node.OpenBean(fields) : new Node.Bean(fields, namesByAlias));
    beanIndexes.put(key, index);
    List<String> encodedNames = listEncodedNames(key.type());
    encodedNames.forEach(name -> fields.put(name, RowSchema.OPAQUE));
    recordWrittenFields(index, description, serializer, bean);
    listDroppedNames(key.type()).forEach(name -> fields.put(name, RowSchema.OPAQUE));
    if (key.typeProperty() != null) {
      fields.put(key.typeProperty(), RowSchema.OPAQUE);
    }
    bean.properties().forEachRemaining(property -> visitProperty(property, fields));
    bean.properties()
        .forEachRemaining(
            property -> {
              for (var alias : property.findAliases(decoding.getConfig())) {
                String name = alias.getSimpleName();
                if (!encodedNames.contains(name)) {
                  fields.put(name, fields.get(property.getName()));
                  namesByAlias.put(name, property.getName());
                }
              }
            });
    for (var property : description.findProperties()) {
      AnnotatedMember accessor = property.getAccessor();
      if (accessor != null) {
        visitExternalTypeId(property, accessor, fields);
      }
      JsonUnwrapped unwrapped =
          accessor == null ? null : accessor.getAnnotation(JsonUnwrapped.class);
      if (unwrapped != null && unwrapped.enabled()) {
        int innerIndex = visitType(property.getPrimaryType(), accessor, null);
        Node inner = innerIndex == RowSchema.OPAQUE ? null : nodes.get(innerIndex);
        if (inner instanceof Node.Bean(Map<String, Integer> innerFields, var _)) {
          Map.copyOf(innerFields)
              .forEach(
                  (name, child) ->
                      fields.put(unwrapped.prefix() + name + unwrapped.suffix(), child));
        } else {
          hasCustomMapping = true;
          nodes.set(index, new Node.OpenBean(fields));
        }
      }
    }
    return index;
  }

  /** Only primitives count, because another version may omit any null field. */
  private void recordWrittenFields(
      int index,
      BeanDescription description,
      ValueSerializer<?> serializer,
      BeanDeserializerBase bean) {
    Map<String, JavaType> types = new TreeMap<>();
    serializer
        .properties()
        .forEachRemaining(
            field -> {
              if (!bean.hasProperty(field.getName())) {
                derivedNames.add(field.getName());
              } else if (field instanceof BeanPropertyWriter writer
                  && isWrittenPrimitive(writer, description)) {
                types.put(field.getName(), writer.getType());
              }
            });
    var ignorals =
        decoding
            .getConfig()
            .getDefaultPropertyIgnorals(description.getBeanClass(), description.getClassInfo());
    if (ignorals == null || !ignorals.getIgnoreUnknown()) {
      writtenFieldsByIndex.put(index, types);
    }
  }

  private static boolean isWrittenPrimitive(BeanPropertyWriter field, BeanDescription owner) {
    JsonInclude inclusion = field.getAnnotation(JsonInclude.class);
    if (inclusion == null) {
      inclusion = owner.getClassInfo().getAnnotation(JsonInclude.class);
    }
    return field.getType().isPrimitive()
        && (inclusion == null
            || (inclusion.value() != JsonInclude.Include.NON_DEFAULT
                && inclusion.value() != JsonInclude.Include.CUSTOM));
  }

  /** Jackson's deserializer lists neither such an id nor its property. */
  private void visitExternalTypeId(
      BeanPropertyDefinition property, AnnotatedMember accessor, Map<String, Integer> fields) {
    JavaType type = accessor.getType();
    JsonTypeInfo info = findTypeInfo(type, accessor);
    TypeDeserializer ids =
        info == null
                || info.include() != JsonTypeInfo.As.EXTERNAL_PROPERTY
                || findContentType(type) != null
            ? null
            : decoding.findPropertyTypeDeserializer(type, accessor);
    if (ids != null && ids.getTypeInclusion() == JsonTypeInfo.As.EXTERNAL_PROPERTY) {
      fields.putIfAbsent(ids.getPropertyName(), RowSchema.OPAQUE);
      // No node selects a subtype by a sibling, and subtypes may share the names of their fields.
      fields.put(property.getName(), visitCustomMapping());
    }
  }

  private @Nullable JsonTypeInfo findTypeInfo(JavaType type, @Nullable AnnotatedMember member) {
    return member != null && member.hasAnnotation(JsonTypeInfo.class)
        ? member.getAnnotation(JsonTypeInfo.class)
        : decoding.introspectBeanDescription(type).getClassInfo().getAnnotation(JsonTypeInfo.class);
  }

  private void visitProperty(SettableBeanProperty property, Map<String, Integer> fields) {
    AnnotatedMember member = property.getMember();
    if (member == null) {
      throw createError(
          "'%s' is an object id of @JsonIdentityInfo; refer to an object by a field with its id"
              .formatted(property.getName()));
    }
    AnnotationIntrospector annotations = decoding.getAnnotationIntrospector();
    var config = decoding.getConfig();
    boolean isCustom =
        annotations.findDeserializer(config, member) != null
            || annotations.findDeserializationConverter(config, member) != null
            || annotations.findDeserializationContentConverter(config, member) != null;
    member.annotations().forEach(annotation -> checkJacksonVersion(annotation.annotationType()));
    hasCustomMapping |= isCustom;
    String outerLocation = location;
    location = member.getDeclaringClass().getSimpleName() + "." + property.getName();
    fields.put(
        property.getName(),
        isCustom || property.isIgnorable()
            ? RowSchema.OPAQUE
            : visitType(property.getType(), member, property.getValueTypeDeserializer()));
    location = outerLocation;
  }

  /** Returns the type of the elements or values, which Jackson omits for these two interfaces. */
  static @Nullable JavaType findContentType(JavaType type) {
    if (type.hasRawClass(Iterable.class)) {
      return type.containedTypeOrUnknown(0);
    }
    return type.hasRawClass(Map.Entry.class)
        ? type.containedTypeOrUnknown(1)
        : type.getContentType();
  }

  /** Returns the names that the type ignores on purpose, which a write removes from a row. */
  static List<String> listDroppedNames(JavaType type) {
    DeserializationContext decoding = JacksonInternals.createDecodingContext();
    BeanDescription description = decoding.introspectBeanDescription(type);
    var _ = description.findProperties(); // Collects the ignored names.
    List<String> names = new ArrayList<>(description.getIgnoredPropertyNames());
    // An ignored helper method without a field may have the name of another version's field.
    List<Field> instanceFields = ComparedField.listInstanceFields(type.getRawClass());
    names.removeIf(name -> instanceFields.stream().noneMatch(field -> hasName(field, name)));
    var ignorals =
        decoding
            .getConfig()
            .getDefaultPropertyIgnorals(type.getRawClass(), description.getClassInfo());
    if (ignorals != null) {
      names.addAll(ignorals.getIgnored());
    }
    return names;
  }

  private static boolean hasName(Field field, String name) {
    JsonProperty property = field.getAnnotation(JsonProperty.class);
    return field.getName().equalsIgnoreCase(name)
        || field.getName().equalsIgnoreCase("is" + name)
        || (property != null && property.value().equals(name));
  }

  /** The application's class loader may hold its own Jackson, whose types this one would ignore. */
  private void checkJacksonVersion(Class<?> type) {
    if (type.getName().startsWith("tools.jackson.")
        && !Objects.equals(type.getClassLoader(), JavaType.class.getClassLoader())) {
      throw createError(
          "%s is from another version of Jackson; use version %s, or a custom Codec"
              .formatted(type.getName(), CanonicalJson.MAPPER.version()));
    }
  }

  private void checkMapKey(JavaType type) {
    if (type.getValueHandler() != null || type.isJavaLangObject()) {
      return;
    }
    if (hasImplicitToString(type.getRawClass())
        && (ValueSerializer<?>) encoding.findKeySerializer(type, null)
            instanceof JDKKeySerializers.Default) {
      throw createError(
          "map key %s has no text form; annotate a method with @JsonValue and a constructor with @JsonCreator"
              .formatted(type.getRawClass().getName()));
    }
    var _ = decoding.findKeyDeserializer(type, null); // Throws if there is none.
  }

  /** The {@code toString} that the compiler generates for a record is final. */
  private static boolean hasImplicitToString(Class<?> type) {
    return Arrays.stream(type.getMethods())
        .filter(method -> method.getName().equals("toString") && method.getParameterCount() == 0)
        .anyMatch(
            method ->
                method.getDeclaringClass() == Object.class
                    || (type.isRecord() && Modifier.isFinal(method.getModifiers())));
  }

  private static boolean hasInstanceFields(Class<?> type) {
    return !type.isRecord()
        && Arrays.stream(type.getDeclaredFields())
            .anyMatch(
                field -> (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0);
  }

  private boolean hasCustomDeserializer(JavaType type) {
    var classInfo = decoding.introspectBeanDescription(type).getClassInfo();
    AnnotationIntrospector annotations = decoding.getAnnotationIntrospector();
    return annotations.findDeserializer(decoding.getConfig(), classInfo) != null
        || annotations.findDeserializationConverter(decoding.getConfig(), classInfo) != null;
  }

  private boolean hasCustomSerializer(BeanDescription description) {
    AnnotationIntrospector annotations = encoding.getAnnotationIntrospector();
    return annotations.findSerializer(encoding.getConfig(), description.getClassInfo()) != null
        || annotations.findSerializationConverter(encoding.getConfig(), description.getClassInfo())
            != null;
  }

  private int addNode(Node node) {
    nodes.add(node);
    return nodes.size() - 1;
  }

  private IllegalArgumentException createError(String problem) {
    return new IllegalArgumentException(
        "%s cannot be used with Codec.json: %s%s"
            .formatted(
                rootType.getName(), location.isEmpty() ? "" : "in " + location + ", ", problem));
  }
}
