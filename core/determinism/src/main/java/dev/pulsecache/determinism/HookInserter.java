package dev.pulsecache.determinism;

import static java.lang.constant.ConstantDescs.CD_CallSite;
import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.pulsecache.determinism.Conversions.Conversion;
import dev.pulsecache.determinism.allowlist.LogGuards;
import dev.pulsecache.determinism.allowlist.ReadOnlyCode;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.ConstantInstruction.LoadConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Inserts the {@link Hooks} into one method. It adds no branch, so the method keeps its stack map
 * frames, whose computation would load classes.
 */
final class HookInserter implements CodeTransform {
  private static final ClassDesc HOOKS = ClassDesc.of(Hooks.class.getName());
  private static final MethodTypeDesc OBJECT_CONSUMER = MethodTypeDesc.of(CD_void, CD_Object);
  private static final MethodTypeDesc READ_CONSUMER =
      MethodTypeDesc.of(CD_void, CD_Object, CD_Object);
  private static final DynamicCallSiteDesc ALLOCATION_HOOK =
      DynamicCallSiteDesc.of(
          ConstantDescs.ofCallsiteBootstrap(HOOKS, "linkAllocation", CD_CallSite), OBJECT_CONSUMER);
  private static final DynamicCallSiteDesc INHERITANCE_HOOK =
      DynamicCallSiteDesc.of(
          ConstantDescs.ofCallsiteBootstrap(HOOKS, "linkInheritance", CD_CallSite), MTD_void);
  private static final DynamicCallSiteDesc LOG_ARGUMENT_HOOK =
      DynamicCallSiteDesc.of(
          ConstantDescs.ofCallsiteBootstrap(HOOKS, "linkLogArgument", CD_CallSite), MTD_void);
  private static final DirectMethodHandleDesc LINK_TYPE =
      ConstantDescs.ofCallsiteBootstrap(HOOKS, "linkType", CD_CallSite, CD_Class, CD_String);
  private static final DirectMethodHandleDesc LINK_CONVERSION =
      ConstantDescs.ofCallsiteBootstrap(
          HOOKS, "linkConversion", CD_CallSite, CD_String, CD_String, CD_String);
  private static final DynamicCallSiteDesc CAPTURE_HOOK =
      DynamicCallSiteDesc.of(
          ConstantDescs.ofCallsiteBootstrap(HOOKS, "linkCapture", CD_CallSite), OBJECT_CONSUMER);
  private static final DirectMethodHandleDesc LINK_CAPTURE_READ =
      ConstantDescs.ofCallsiteBootstrap(HOOKS, "linkCaptureRead", CD_CallSite);

  /** The members that compilers, coverage tools and Hibernate's enhancer add. */
  private static final Pattern GENERATED_MEMBER =
      Pattern.compile(
          "\\$(VALUES|ENTRIES|SwitchMap\\$|SWITCH_TABLE\\$|EnumSwitchMapping\\$|assertionsDisabled"
              + "|jacoco|\\$_hibernate_)");

  private static final List<String> ENUM_CONSTANTS_FIELDS = List.of("$VALUES", "$ENTRIES");

  /** The Spring starter's own hooks call this generated class. */
  private static final String LISTENER_CLASS_PREFIX = "java/lang/PulseCacheListeners";

  private static final Pattern INCREMENT_METHOD =
      Pattern.compile("(in|de)crement(AndGet)?|getAnd(In|De)crement");

  /** Each takes a pattern, and at most one further object. */
  private static final Pattern PATTERN_METHOD =
      Pattern.compile(
          "java/text/(Decimal|Message)Format\\.(<init>|apply\\w*Pattern|format)\\(Ljava/lang/String;");

  private final ClassModel model;
  private final MethodModel method;
  private final CodeModel body;
  private final List<Instruction> instructions;
  private final Map<Integer, List<MemberRefEntry>> conditionalCalls;
  private final Map<Integer, Set<Conversion>> conversions;
  private final int captureCount;
  private int index = -1;

  /** The objects that the method has allocated and not yet passed to a constructor. */
  private int uninitializedCount;

  /** Whether the method is a constructor that has called that of its superclass. */
  private boolean isReceiverInitialized;

  /** The first {@code captureCount} parameters of {@code method} are captured values to check. */
  HookInserter(ClassModel model, MethodModel method, CodeModel body, int captureCount) {
    this.captureCount = captureCount;
    this.model = model;
    this.method = method;
    this.body = body;
    this.conversions = Conversions.findConversions(method, body);
    this.conditionalCalls = LogGuards.findConditionalCalls(body);
    this.instructions = ReadOnlyCode.listInstructions(body);
  }

  static boolean isGenerated(String memberName) {
    return GENERATED_MEMBER.matcher(memberName).lookingAt();
  }

  private boolean isStaticInitializer() {
    return method.methodName().equalsString(CLASS_INIT_NAME);
  }

  @Override
  public void atStart(CodeBuilder code) {
    if (isStaticInitializer()) {
      code.invokestatic(HOOKS, "enterStaticInitializer", MTD_void);
    }
    for (int parameter = 0; parameter < captureCount; parameter++) {
      if (mayBeMutable(method.methodTypeSymbol().parameterType(parameter))) {
        code.aload(code.parameterSlot(parameter))
            .invokedynamic(
                DynamicCallSiteDesc.of(
                    LINK_CAPTURE_READ, method.methodName().stringValue(), OBJECT_CONSUMER));
      }
    }
  }

  private static boolean mayBeMutable(ClassDesc type) {
    return !type.isPrimitive() && !type.equals(CD_String);
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    if (element instanceof Instruction) {
      index++;
    }
    if (isStaticInitializer()) {
      if (element instanceof ReturnInstruction) {
        code.invokestatic(HOOKS, "exitStaticInitializer", MTD_void);
      }
      code.with(element);
      return;
    }
    if (isGenerated(method.methodName().stringValue())) {
      // Hibernate's enhancer moves each access of an entity's field into such a method.
      if (element instanceof FieldInstruction access
          && isChecked(access)
          && !access.owner().asInternalName().startsWith("org/hibernate/")) {
        instrumentAccess(code, access, "linkRead", "linkWrite");
      } else {
        code.with(element);
      }
      return;
    }
    if (element instanceof Instruction) {
      for (Conversion conversion : conversions.getOrDefault(index, Set.of())) {
        code.invokedynamic(
            DynamicCallSiteDesc.of(
                LINK_CONVERSION,
                "check",
                MTD_void,
                conversion.source().descriptorString(),
                conversion.target().descriptorString(),
                method.methodName().stringValue()));
      }
    }
    switch (element) {
      case NewObjectInstruction _ -> {
        uninitializedCount++;
        code.with(element);
      }
      case InvokeInstruction call -> instrumentCall(code, call);
      case InvokeDynamicInstruction call -> {
        MethodReference.listTargets(call)
            .forEach(target -> insertCallHook(code, target, "linkCall"));
        code.with(element);
        if (Captures.areChecked
            && MethodReference.isLambda(call)
            && call.typeSymbol().parameterList().stream().anyMatch(HookInserter::mayBeMutable)) {
          code.dup().invokedynamic(CAPTURE_HOOK);
        }
      }
      case LoadConstantInstruction load when load.constantEntry() instanceof ClassEntry type -> {
        // The literal comes first, so that a missing class fails as it would without the hook.
        code.with(element).invokedynamic(describeTypeHook(type));
      }
      case FieldInstruction access
          when ENUM_CONSTANTS_FIELDS.contains(access.name().stringValue()) ->
          code.invokedynamic(describeTypeHook(access.owner())).with(element);
      case FieldInstruction access when isChecked(access) ->
          instrumentAccess(code, access, "linkRead", "linkWrite");
      case FieldInstruction access when mayBeEffect(access) ->
          instrumentAccess(code, access, "linkCounterRead", "linkAssignment");
      default -> code.with(element);
    }
  }

  private void instrumentCall(CodeBuilder code, InvokeInstruction call) {
    List<MemberRefEntry> calls = conditionalCalls.get(index);
    if (calls != null) {
      String lines =
          calls.stream()
              .map(
                  target ->
                      "%s %s %s"
                          .formatted(target.owner().asInternalName(), target.name(), target.type()))
              .collect(Collectors.joining("\n"));
      code.invokedynamic(describeHook("linkLogCall", MTD_void, call.method(), lines));
    } else if (PATTERN_METHOD
        .matcher(call.owner().asInternalName() + "." + call.name() + call.type())
        .lookingAt()) {
      (call.typeSymbol().parameterCount() == 1 ? code.dup() : code.dup2().pop())
          .invokedynamic(describeHook("linkPatternCall", OBJECT_CONSUMER, call.method()));
    } else if (!isDiscardedIncrement(index)) {
      boolean isCreation = uninitializedCount > 0 && call.name().equalsString(INIT_NAME);
      insertCallHook(code, call.method(), isCreation ? "linkCreation" : "linkCall");
    }
    code.with(call);
    if (LogGuards.logsObject(call)) {
      code.invokedynamic(LOG_ARGUMENT_HOOK);
    }
    if (call.name().equalsString(INIT_NAME)) {
      if (uninitializedCount > 0) {
        uninitializedCount--;
      } else if (method.methodName().equalsString(INIT_NAME)) {
        // In the constructor, because libraries create objects by reflection.
        code.invokedynamic(INHERITANCE_HOOK);
        code.aload(0).invokedynamic(ALLOCATION_HOOK);
        isReceiverInitialized = true;
      }
    }
  }

  private void insertCallHook(CodeBuilder code, MemberRefEntry target, String bootstrapName) {
    String owner = target.owner().asInternalName();
    boolean isOwnMethod =
        target.owner().equals(model.thisClass())
            && model.methods().stream()
                .anyMatch(
                    own ->
                        own.methodName().equals(target.name())
                            && own.methodType().equals(target.type()));
    if (!isOwnMethod && !owner.startsWith("[") && !owner.startsWith(LISTENER_CLASS_PREFIX)) {
      code.invokedynamic(describeHook(bootstrapName, MTD_void, target));
    }
  }

  private boolean isChecked(FieldInstruction access) {
    boolean isOwnField = access.owner().equals(model.thisClass());
    // A constructor may assign a field before its receiver can be passed to a method.
    boolean isInitialization =
        isOwnField
            && access.opcode() == Opcode.PUTFIELD
            && method.methodName().equalsString(INIT_NAME);
    boolean isOwnScalar = !mayBeMutable(access.typeSymbol()) && isOwnFinalField(access);
    return !isInitialization
        && !isOwnScalar
        && !isGenerated(access.name().stringValue())
        && !access.owner().asInternalName().startsWith(LISTENER_CLASS_PREFIX)
        && !(access.opcode() == Opcode.GETFIELD && isDiscardedIncrement(index + 1))
        && !(access.opcode() == Opcode.GETSTATIC && isDiscardedIncrement(index + 1));
  }

  private boolean isOwnFinalField(FieldInstruction access) {
    return access.owner().equals(model.thisClass())
        && model.fields().stream()
            .anyMatch(
                field ->
                    field.fieldName().equals(access.name()) && field.flags().has(AccessFlag.FINAL));
  }

  /** Returns whether an {@code access} that is no input of a read can be the effect of a write. */
  private boolean mayBeEffect(FieldInstruction access) {
    if (isGenerated(access.name().stringValue())) {
      return false;
    }
    return switch (access.opcode()) {
      // A constructor can also assign the field of another instance.
      case PUTFIELD -> isReceiverInitialized && !isOwnFinalField(access);
      case GETFIELD, GETSTATIC -> isDiscardedIncrement(index + 1);
      default -> false;
    };
  }

  /** Matches a statement such as {@code counter.incrementAndGet();}, which reads no value. */
  private boolean isDiscardedIncrement(int callIndex) {
    return callIndex + 1 < instructions.size()
        && instructions.get(callIndex) instanceof InvokeInstruction call
        && call.owner().asInternalName().startsWith("java/util/concurrent/atomic/")
        && call.typeSymbol().parameterCount() == 0
        && INCREMENT_METHOD.matcher(call.name().stringValue()).matches()
        && (call.typeSymbol().returnType().equals(CD_void)
            || List.of(Opcode.POP, Opcode.POP2).contains(instructions.get(callIndex + 1).opcode()));
  }

  private void instrumentAccess(
      CodeBuilder code,
      FieldInstruction access,
      String readBootstrapName,
      String writeBootstrapName) {
    boolean isWide = TypeKind.from(access.typeSymbol()).slotSize() == 2;
    boolean isPrimitive = access.typeSymbol().isPrimitive();
    DynamicCallSiteDesc readHook = describeHook(readBootstrapName, READ_CONSUMER, access.field());
    DynamicCallSiteDesc writeHook =
        describeHook(writeBootstrapName, OBJECT_CONSUMER, access.field());
    switch (access.opcode()) {
      // The read is repeated after the hook, which may have begun to track the field.
      case GETFIELD ->
          (isPrimitive ? code.dup().aconst_null() : code.dup().dup().with(access))
              .invokedynamic(readHook)
              .with(access);
      case GETSTATIC -> {
        code.aconst_null().with(access); // Initializes the class before the hook reads the field.
        if (isPrimitive) {
          (isWide ? code.pop2() : code.pop()).aconst_null();
        }
        code.invokedynamic(readHook).with(access);
      }
      case PUTSTATIC -> code.with(access).aconst_null().invokedynamic(writeHook);
      default -> {
        // Both leave the receiver on the operand stack.
        if (isWide) {
          code.dup2_x1().pop2().dup_x2().dup_x2().pop().with(access);
        } else {
          code.dup2().with(access).pop();
        }
        code.invokedynamic(writeHook);
      }
    }
  }

  private DynamicCallSiteDesc describeTypeHook(ClassEntry type) {
    return DynamicCallSiteDesc.of(
        LINK_TYPE, "check", MTD_void, type.asSymbol(), method.methodName().stringValue());
  }

  private DynamicCallSiteDesc describeHook(
      String bootstrapName,
      MethodTypeDesc type,
      MemberRefEntry member,
      String... furtherArguments) {
    List<ConstantDesc> arguments =
        new ArrayList<>(
            List.of(
                member.owner().asSymbol(),
                member.name().stringValue(),
                member.type().stringValue(),
                method.methodName().stringValue()));
    arguments.addAll(List.of(furtherArguments));
    ClassDesc[] argumentTypes =
        arguments.stream()
            .map(argument -> argument instanceof String ? CD_String : CD_Class)
            .toArray(ClassDesc[]::new);
    return DynamicCallSiteDesc.of(
        ConstantDescs.ofCallsiteBootstrap(HOOKS, bootstrapName, CD_CallSite, argumentTypes),
        "check",
        type,
        arguments.toArray(ConstantDesc[]::new));
  }

  @Override
  public void atEnd(CodeBuilder code) {
    body.findAttribute(Attributes.stackMapTable())
        .ifPresent(frames -> code.with(StackMapTableAttribute.of(frames.entries())));
  }
}
