package dev.pulsecache.determinism.allowlist;

import module java.base;

import dev.pulsecache.determinism.allowlist.Entry.Glob;
import dev.pulsecache.determinism.allowlist.EntryAudit.ListedMember;

/**
 * Searches the bytecode that the permitted members reach for clocks, random numbers, I/O, threads
 * and static settings.
 *
 * <p>It follows each call and lambda to the method that the JVM would resolve, and not to
 * overrides, so it finds mistakes but proves nothing.
 */
final class InputScanner {
  private static final List<Glob> INPUTS =
      Stream.of(
              "java.lang.System.currentTimeMillis*",
              "java.lang.System.nanoTime*",
              "java.lang.System.getPropert*",
              "java.lang.Runtime.*",
              "java.lang.Thread.start*",
              "java.lang.Thread.sleep*",
              "java.lang.Thread.getName*",
              "java.lang.ProcessBuilder.*",
              "java.lang.Class.getResource*",
              "java.lang.ClassLoader.getResource*",
              "java.time.Clock.system*",
              "java.time.Clock.currentInstant*",
              "java.util.concurrent.ThreadLocalRandom.current*",
              "java.util.concurrent.ForkJoinTask.*",
              "java.security.SecureRandom.*",
              "java.io.File.*",
              "java.io.File*Stream.*",
              "java.io.RandomAccessFile.*",
              "java.nio.file.*",
              "java.net.URL.open*",
              "java.net.Socket.*",
              "java.net.InetAddress.get*")
          .map(Glob::compile)
          .toList();

  private final EntryAudit audit;
  private final List<Glob> reviewedMembers;
  private final Set<Glob> usedReviews = new HashSet<>();
  private final Map<String, String> callersByMember = new HashMap<>();
  private final Deque<ListedMember> pending = new ArrayDeque<>();
  private final Set<String> findings = new TreeSet<>();

  /** The search does not enter {@code reviewedMembers}. */
  InputScanner(EntryAudit audit, List<Glob> reviewedMembers) {
    this.audit = audit;
    this.reviewedMembers = reviewedMembers;
  }

  /** Returns each use of an input, with a shortest chain of callers from a permitted member. */
  Set<String> findInputs() {
    audit.listPermittedMembers().forEach(member -> visitMember(member, ""));
    while (!pending.isEmpty()) {
      scanMethod(pending.removeFirst());
    }
    return findings;
  }

  List<String> listUnusedReviews() {
    return reviewedMembers.stream()
        .filter(it -> !usedReviews.contains(it))
        .map(Glob::text)
        .toList();
  }

  private void scanMethod(ListedMember caller) {
    for (MethodModel method :
        audit.classPath.findModel(caller.type().name()).orElseThrow().methods()) {
      if (Member.create(method.methodName().stringValue(), method.methodType().stringValue())
          .equals(caller.member())) {
        method.code().stream()
            .flatMap(CodeModel::elementStream)
            .flatMap(InputScanner::listReferences)
            .forEach(reference -> visitReference(reference, caller.toString()));
      }
    }
  }

  private static Stream<MemberRefEntry> listReferences(CodeElement element) {
    return switch (element) {
      case InvokeInstruction call -> Stream.of(call.method());
      case FieldInstruction read when read.opcode() == Opcode.GETSTATIC -> Stream.of(read.field());
      case InvokeDynamicInstruction call ->
          call.invokedynamic().bootstrap().arguments().stream()
              .filter(MethodHandleEntry.class::isInstance)
              .map(handle -> ((MethodHandleEntry) handle).reference());
      default -> Stream.empty();
    };
  }

  private void visitReference(MemberRefEntry reference, String caller) {
    var member = Member.create(reference.name().stringValue(), reference.type().stringValue());
    audit.hierarchy.listSupertypes(reference.owner().asInternalName().replace('/', '.')).stream()
        .filter(type -> type.memberFlags().containsKey(member))
        .findFirst()
        .ifPresent(type -> visitMember(new ListedMember(type, member), caller));
  }

  private void visitMember(ListedMember target, String caller) {
    String name = target.toString();
    boolean isField = target.member().parameters().isEmpty();
    Optional<Glob> review = reviewedMembers.stream().filter(it -> it.matchesText(name)).findFirst();
    if (review.isPresent()) {
      usedReviews.add(review.get());
    } else if (INPUTS.stream().anyMatch(input -> input.matchesText(name))
        || (isField && isSetting(target))) {
      findings.add(name + describeCallers(caller));
    } else if (!isField && callersByMember.putIfAbsent(name, caller) == null) {
      pending.addLast(target);
    }
  }

  /** Matches a static field that a program can assign, directly or by a setter. */
  private boolean isSetting(ListedMember field) {
    return field.type().hasMemberFlag(field.member(), AccessFlag.STATIC)
        && !field.type().hasMemberFlag(field.member(), AccessFlag.FINAL)
        && (field.type().hasMemberFlag(field.member(), AccessFlag.PUBLIC)
            || audit.classPath.findModel(field.type().name()).orElseThrow().methods().stream()
                .filter(method -> method.flags().has(AccessFlag.PUBLIC))
                .filter(method -> method.methodType().stringValue().matches("\\(.+\\)V"))
                .flatMap(method -> method.code().stream().flatMap(CodeModel::elementStream))
                .anyMatch(
                    element ->
                        element instanceof FieldInstruction write
                            && write.opcode() == Opcode.PUTSTATIC
                            && write.name().equalsString(field.member().name())));
  }

  private String describeCallers(String caller) {
    return caller.isEmpty() ? "" : " <- " + caller + describeCallers(callersByMember.get(caller));
  }
}
