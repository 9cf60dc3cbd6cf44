package dev.pulsecache.determinism;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.PulseConstant;
import dev.pulsecache.determinism.allowlist.Profile;
import dev.pulsecache.determinism.allowlist.TrustedCalls;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.time.Clock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class CheckedRunTest {
  private static final String PREFIX = CheckedRunTest.class.getName();
  private static final Map<String, List<Integer>> IMMUTABLE = Map.of("a", List.of(1));
  private static final Map<String, Integer> MUTABLE = new HashMap<>();
  @PulseConstant private static final int[] DECLARED = {1, 2};
  private static final LongSupplier CLOCK = System::nanoTime;
  private static final Counter SHARED_COUNTER = new Counter();
  private static final Line MUTABLE_LINE = new Line(new ArrayList<>());
  private static final PublicFields PUBLIC_FIELDS = new PublicFields();
  private static final AtomicInteger RUN_COUNT = new AtomicInteger();
  private static final EnhancedEntity SHARED_ENTITY = new EnhancedEntity();
  private static final RateSource RATE_PROXY = createProxy();
  @PulseConstant private static final RateSource DECLARED_PROXY = createProxy();
  private static long assignedValue;

  private record Line(List<String> names) {}

  private enum Color {
    RED,
    GREEN
  }

  static final class PublicFields {
    public int count;
  }

  private static final class Counter {
    private final String name = String.valueOf(1);
    private final List<Long> history = new ArrayList<>();
    private long count;

    long increment() {
      return ++count;
    }
  }

  private static final class Holder {
    static final Counter COUNTER = createCounter();

    private static Counter createCounter() {
      var counter = new Counter();
      counter.count = System.nanoTime();
      return counter;
    }
  }

  /** Has the accessor that Hibernate's bytecode enhancement generates. */
  @SuppressWarnings("IdentifierName")
  private static final class EnhancedEntity {
    private int vat;

    int getVat() {
      return $$_hibernate_read_vat();
    }

    int $$_hibernate_read_vat() {
      var _ = System.identityHashCode(this); // Stands for the calls of Hibernate's interceptor.
      return vat;
    }
  }

  interface RateSource {
    int getRate();
  }

  /** Its name contains that of Hibernate. */
  static final class HibernateSettings {
    static int getBatchSize() {
      return 1;
    }
  }

  private static final class Dice extends Random {
    private static final long serialVersionUID = 1;
  }

  private static final class NativeCode {
    static int getValue() {
      return 1;
    }

    static native int readDevice();
  }

  @BeforeAll
  static void instrumentTests() {
    ApplicationCode.enableCaptureChecks();
    ApplicationCode.addOrganization(CheckedRunTest.class);
  }

  private static RateSource createProxy() {
    return (RateSource)
        Proxy.newProxyInstance(
            RateSource.class.getClassLoader(), new Class<?>[] {RateSource.class}, (_, _, _) -> 1);
  }

  private static CodePolicy createPolicy(String... trustedCalls) {
    return new CodePolicy(
        Profile.JAVA_HANDLER, TrustedCalls.parse(Profile.JAVA_HANDLER, List.of(trustedCalls)));
  }

  private static @Nullable Violation findViolation(Supplier<?> code, String... trustedCalls) {
    var run = new CheckedRun(createPolicy(trustedCalls), _ -> {});
    run.checkEntryPoint(code);
    executeRun(run, code);
    return run.getViolation();
  }

  @SuppressWarnings("ReturnValueIgnored")
  private static void executeRun(CheckedRun run, Supplier<?> code) {
    try (var _ = run.enter()) {
      code.get();
    }
  }

  static @Nullable String findMember(Supplier<?> code, String... trustedCalls) {
    Violation violation = findViolation(code, trustedCalls);
    return violation == null ? null : violation.member();
  }

  @Test
  void writeWithFurtherDeclarationsPassesNoCheckOfReads() {
    var calls =
        TrustedCalls.parse(
            Profile.JAVA_HANDLER,
            List.of("java.lang.System.getenv", CheckedRun.class.getName() + ".*"));
    for (TrustedCalls readCalls : List.of(calls, TrustedCalls.NONE)) {
      CodePolicy policy = new CodePolicy(Profile.JAVA_HANDLER, readCalls, calls).getWritePolicy();
      boolean hasPassed;
      try (var _ = new CheckedRun(policy, _ -> {}).enter()) {
        hasPassed = CheckedRun.hasPassedChecks();
      }
      assertThat(hasPassed).isEqualTo(readCalls.equals(calls));
    }
  }

  @Test
  void permitsDeterministicCode() {
    Supplier<?> code =
        () -> {
          var counter = new Counter();
          counter.history.add(counter.increment());
          List<String> names = new ArrayList<>(List.of("a"));
          counter.history.forEach(count -> names.add(count + SHARED_COUNTER.name));
          RUN_COUNT.incrementAndGet();
          return switch (Color.values()[DECLARED[0]]) {
            case RED -> IMMUTABLE;
            case GREEN ->
                new Line(names).names().stream().map(String::length).toList() + "" + IMMUTABLE;
          };
        };

    assertThat(findViolation(code)).isNull();
  }

  @Test
  void namesUnlistedCallAndItsDeclaration() {
    assertThat(findViolation(() -> readClock()).message())
        .contains(PREFIX + ".readClock uses java.time.Instant.now")
        .contains(".readClock\" to application.trusted_calls")
        .doesNotContain("everywhere");
    assertThat(findViolation(() -> readClock(), "java.time.Instant.now")).isNull();
    assertThat(findViolation(() -> readClock(), PREFIX + ".readClock")).isNull();
  }

  private static Instant readClock() {
    return Instant.now();
  }

  @Test
  void excludesLambdasFromDeclarationOfMethod() {
    String method = PREFIX + ".excludesLambdasFromDeclarationOfMethod";

    assertThat(findViolation(() -> Instant.now(), PREFIX + ".*")).isNull();
    assertThat(findViolation(() -> Instant.now(), method).message())
        .contains("move it from the lambda into a new method")
        .doesNotContain("add \"" + method);
    assertThat(findMember(new EntryPoints().reference, PREFIX + ".EntryPoints.new"))
        .isEqualTo("java.time.Instant.now");
  }

  private static final class Rates {
    static final List<String> rates = new ArrayList<>();

    static String rates() {
      return rates + " at " + System.nanoTime();
    }
  }

  @Test
  void excludesMethodFromDeclarationOfField() {
    assertThat(findMember(() -> Rates.rates(), PREFIX + ".Rates.rates"))
        .isEqualTo("java.lang.System.nanoTime");
  }

  private static final class Constants {
    @PulseConstant static final List<Line> LINES = new ArrayList<>(List.of(MUTABLE_LINE));
    @PulseConstant static final Rule[] RULES = {new Rule(Clock.systemUTC())};
    static final Map<String, LongSupplier> SUPPLIERS = new HashMap<>(Map.of("now", CLOCK));
    @PulseConstant static final Rule RULE = RULES[0];
    @PulseConstant static final Line LINE = MUTABLE_LINE;

    record Rule(Clock clock) {}
  }

  @Test
  void checksElementsOfDeclaredContainer() {
    assertThat(findMember(() -> Constants.LINES.getFirst().names())).isNull();
    assertThat(findMember(() -> Constants.LINE.names())).isNull();
    assertThat(findMember(() -> Constants.RULE.clock())).isEqualTo(PREFIX + "$Constants.RULE");
    assertThat(findViolation(() -> Constants.RULES[0].clock().instant()).message())
        .contains("Constants.RULES", "SystemClock");
    assertThat(findMember(() -> Constants.SUPPLIERS, PREFIX + ".Constants.SUPPLIERS"))
        .isEqualTo("java.lang.System.nanoTime");
  }

  private record MixedState(Random first, List<String> names, Random last) {}

  @Test
  void reportsApplicationStateBeforeLibraryObject() {
    var state = new MixedState(new Random(), new ArrayList<>(), new Random());

    assertThat(new CheckedRun(createPolicy(), _ -> {}).findMutableClass(state))
        .isEqualTo(ArrayList.class);
  }

  @Test
  void refusesMethodReferences() {
    assertThat(findMember(() -> CLOCK.getAsLong())).isEqualTo("java.lang.System.nanoTime");
    assertThat(findMember(() -> List.of("a").stream().map(System::getProperty).toList()))
        .isEqualTo("java.lang.System.getProperty");
    assertThat(findMember(new EntryPoints().reference)).isEqualTo("java.time.Instant.now");
  }

  private static final class EntryPoints {
    final Supplier<Instant> reference = Instant::now;
  }

  @Test
  void refusesLibrarySuperclassAndNativeCode() {
    assertThat(findMember(() -> new Dice().nextInt())).isEqualTo("java.util.Random.new");
    assertThat(findViolation(() -> NativeCode.getValue()).message())
        .contains("it declares a native method");
  }

  @Test
  void refusesSharedState() {
    assertThat(findMember(() -> MUTABLE.size())).isEqualTo(PREFIX + ".MUTABLE");
    assertThat(findMember(() -> MUTABLE.size(), PREFIX + ".MUTABLE")).isNull();
    assertThat(findMember(() -> assignedValue)).isEqualTo(PREFIX + ".assignedValue");
    assertThat(findMember(() -> SHARED_COUNTER.count)).isEqualTo(PREFIX + "$Counter.count");
    assertThat(findMember(() -> SHARED_COUNTER.history)).isEqualTo(PREFIX + "$Counter.history");
    assertThat(findMember(() -> MUTABLE_LINE)).isEqualTo(PREFIX + ".MUTABLE_LINE");
    assertThat(findMember(() -> PUBLIC_FIELDS)).isEqualTo(PREFIX + ".PUBLIC_FIELDS");
    assertThat(findMember(() -> RUN_COUNT.incrementAndGet())).isEqualTo(PREFIX + ".RUN_COUNT");
  }

  @Test
  void refusesCapturedMutableValue() {
    var names = new ArrayList<String>();
    Supplier<?> code = () -> names.size();
    var runWithoutEntryPoint = new CheckedRun(createPolicy(), _ -> {});

    executeRun(runWithoutEntryPoint, code);

    assertThat(findMember(code)).isEqualTo("java.util.ArrayList");
    assertThat(runWithoutEntryPoint.getViolation().member()).isEqualTo("java.util.ArrayList");
  }

  @Test
  void treatsObjectsOfStaticInitializerAsShared() {
    assertThat(findMember(() -> Holder.COUNTER.count)).isEqualTo(PREFIX + "$Counter.count");
  }

  @Test
  void refusesEntryPointOutsideApplication() {
    var run = new CheckedRun(createPolicy(), _ -> {});

    run.checkEntryPoint(new Object());

    assertThat(run.getViolation().kind()).isEqualTo(Violation.Kind.UNCHECKED_CODE);
  }

  @Test
  void distinguishesManyOwnedObjectsFromSharedOneAtOneInstruction() {
    assertThat(findMember(() -> sumCounts(new Counter()))).isNull();
    assertThat(findMember(() -> sumCounts(SHARED_COUNTER))).isEqualTo(PREFIX + "$Counter.count");
  }

  private static long sumCounts(Counter last) {
    List<Counter> counters = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      counters.add(new Counter());
    }
    counters.add(last);
    return counters.stream().mapToLong(counter -> counter.count).sum();
  }

  @Test
  void limitsNumberOfOwnedObjects() {
    Supplier<?> code =
        () -> {
          long sum = 0;
          for (int index = 0; index <= CheckedRun.MAX_OWNED_COUNT; index++) {
            sum += new PublicFields().count;
          }
          return sum;
        };

    assertThat(findMember(code)).isEqualTo("allocation");
  }

  @Test
  void reportsAssignmentsToTrackedField() {
    List<String> assignedNames = new ArrayList<>();
    ApplicationCode.setAssignmentListener((_, field) -> assignedNames.add(field.getName()));
    var run =
        new CheckedRun(
            createPolicy(),
            new RunListener() {
              @Override
              public void handleViolation(Violation violation) {}

              @Override
              public boolean trackField(@Nullable Object owner, Field field) {
                return true;
              }
            });

    executeRun(run, () -> assignedValue + SHARED_COUNTER.count);
    assignedValue = 1;
    SHARED_COUNTER.count = 2;

    assertThat(run.getViolation()).isNull();
    assertThat(assignedNames).containsExactly("assignedValue", "count");
  }

  @Test
  void checksFieldOfEnhancedEntity() {
    assertThat(findMember(() -> SHARED_ENTITY.getVat())).endsWith("EnhancedEntity.vat");
    assertThat(findMember(() -> new EnhancedEntity().getVat())).isNull();
  }

  @Test
  void instrumentsClassWhoseNameResemblesAGeneratedOne() {
    assertThat(findMember(() -> HibernateSettings.getBatchSize())).isNull();
  }

  @Test
  void acceptsProxyOnlyIfAllMembersOfItsTypeAreDeclared() {
    String typeName = RateSource.class.getName();

    assertThat(findMember(() -> RATE_PROXY.getRate(), typeName + ".logRate"))
        .isEqualTo(PREFIX + ".RATE_PROXY");
    assertThat(findMember(() -> DECLARED_PROXY.getRate())).isEqualTo(PREFIX + ".DECLARED_PROXY");
    assertThat(findMember(() -> RATE_PROXY.getRate() + DECLARED_PROXY.getRate(), typeName + ".*"))
        .isNull();
  }

  @Test
  void doesNotRetainTemporaryObjects() {
    var run = new CheckedRun(createPolicy(), _ -> {});
    List<WeakReference<Object>> references = new ArrayList<>();
    executeRun(run, () -> references.add(new WeakReference<>(new Counter())));
    executeRun(
        run,
        () -> {
          byte[] buffer = new byte[1];
          Supplier<Integer> lambda = () -> buffer.length;
          return references.add(new WeakReference<>(buffer)) ? lambda.get() : 0;
        });

    System.gc();

    assertThat(references).hasSize(2).allMatch(reference -> reference.refersTo(null));
    assertThat(run.isAllocated(this)).isFalse(); // Also keeps the run reachable.
  }

  @Test
  void reportsUntrackedClientDespiteDeclarations() {
    Supplier<?> code =
        () -> {
          CheckedRun.reportUntrackedClient("another cache");
          return 1;
        };

    assertThat(findMember(code, PREFIX + ".*")).isEqualTo("another cache");
  }
}
