package dev.pulsecache.store.term;

import dev.pulsecache.determinism.ApplicationCode;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDesc;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The environment variables, system properties and files that the application's classes may read.
 * Static initializers and {@code Application.register} are not checked, so they can keep such an
 * input in a constant on which an initial value depends. Classes initialize lazily, so the inputs
 * come from the bytecode. See journal/bugs/initial-value-survives-restart.md.
 */
final class ProcessInputs {
  private static final Pattern PROPERTY_READ =
      Pattern.compile(
          "java/lang/(System\\.getPropert(y|ies)|Integer\\.getInteger|Long\\.getLong|Boolean\\.getBoolean)");
  private static final Pattern FILE_READ =
      Pattern.compile(
          "java/(io/(File\\w*|RandomAccessFile)|nio/file/Files|nio/channels/\\w*FileChannel"
              + "|util/(zip/Zip|jar/Jar)File|net/URL|lang/Process\\w*)\\..+"
              + "|java/nio/file/Path\\.to(Real|Absolute)Path");
  private static final Pattern FILE_PARAMETER =
      Pattern.compile("Ljava/(io/File|nio/file/Path);.*\\)");
  private static final ClassFile PARSER =
      ClassFile.of(
          ClassFile.DebugElementsOption.DROP_DEBUG, ClassFile.LineNumbersOption.DROP_LINE_NUMBERS);

  private final SortedMap<String, String> inputs = new TreeMap<>();

  private ProcessInputs() {}

  /**
   * Returns the current inputs of the class {@code className}, and of the application's classes to
   * which it refers, directly or not. A file's content is unknown, so its value is random.
   */
  static SortedMap<String, String> readInputs(String className, ClassLoader loader)
      throws IOException {
    var scan = new ProcessInputs();
    Class<?> root = findClass(className, loader);
    if (root == null) {
      return scan.inputs;
    }
    Set<String> visitedNames = new HashSet<>(Set.of(className));
    Queue<Class<?>> pendingTypes = new ArrayDeque<>(List.of(root));
    for (Class<?> type; (type = pendingTypes.poll()) != null; ) {
      ClassModel model = parseClass(type);
      if (model == null) {
        scan.addUnknownInput();
        continue;
      }
      model.methods().forEach(method -> method.code().ifPresent(scan::addCalls));
      for (PoolEntry entry : model.constantPool()) {
        if (entry instanceof MethodHandleEntry handle) {
          scan.addCall(handle.reference(), /* name= */ null);
        } else if (entry instanceof ClassEntry reference && !reference.asSymbol().isArray()) {
          String name = reference.asInternalName().replace('/', '.');
          // The first test avoids loading the classes of libraries.
          Class<?> next =
              visitedNames.add(name) && ApplicationCode.isSelected(name, type.getProtectionDomain())
                  ? findClass(name, loader)
                  : null;
          if (next != null && ApplicationCode.isSelected(name, next.getProtectionDomain())) {
            pendingTypes.add(next);
          }
        }
      }
    }
    return scan.inputs;
  }

  private static @Nullable Class<?> findClass(String name, ClassLoader loader) {
    try {
      return Class.forName(name, /* initialize= */ false, loader);
    } catch (ClassNotFoundException | LinkageError _) {
      return null; // Its code cannot run either.
    }
  }

  /** Returns null if the loader has defined the class without a class file. */
  private static @Nullable ClassModel parseClass(Class<?> type) throws IOException {
    String path = "/" + type.getName().replace('.', '/') + ".class";
    try (InputStream input = type.getResourceAsStream(path)) {
      return input == null ? null : PARSER.parse(input.readAllBytes());
    }
  }

  private void addCalls(CodeModel code) {
    // A jump's label also ends the sequence, so these are on top of the operand stack.
    List<ConstantDesc> constants = new ArrayList<>();
    for (CodeElement element : code) {
      if (element instanceof ConstantInstruction constant) {
        constants.add(constant.constantValue());
        continue;
      }
      if (element instanceof InvokeInstruction call) {
        int nameIndex = constants.size() - call.typeSymbol().parameterCount();
        boolean hasName = nameIndex >= 0 && nameIndex < constants.size();
        addCall(call.method(), hasName ? constants.get(nameIndex).toString() : null);
      }
      constants.clear();
    }
  }

  /** {@code name} is the first argument, or null unless all arguments are constants. */
  private void addCall(MemberRefEntry target, @Nullable String name) {
    String member = target.owner().asInternalName() + "." + target.name().stringValue();
    if (member.equals("java/lang/System.getenv")) {
      addValues("environment ", System.getenv(), name);
    } else if (PROPERTY_READ.matcher(member).matches()) {
      addValues("property ", System.getProperties(), name);
    } else if (FILE_READ.matcher(member).matches() || takesFile(target)) {
      addUnknownInput();
    }
  }

  /** A path's own methods read nothing, but any other method may read the file that it gets. */
  private static boolean takesFile(MemberRefEntry target) {
    return !target.owner().asInternalName().equals("java/nio/file/Path")
        && FILE_PARAMETER.matcher(target.type().stringValue()).find();
  }

  private void addUnknownInput() {
    inputs.put("unknown", UUID.randomUUID().toString());
  }

  private void addValues(String prefix, Map<?, ?> values, @Nullable String name) {
    values.forEach(
        (key, value) -> {
          if (name == null || name.equals(key)) {
            inputs.put(prefix + key, value.toString());
          }
        });
  }
}
