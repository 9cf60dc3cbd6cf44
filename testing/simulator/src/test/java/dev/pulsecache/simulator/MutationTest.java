package dev.pulsecache.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.platform.commons.support.AnnotationSupport.findAnnotatedMethods;
import static org.junit.platform.commons.support.HierarchyTraversalMode.TOP_DOWN;
import static org.junit.platform.commons.support.ReflectionSupport.invokeMethod;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Disables each safety clause in turn, and checks that the simulator or a test detects it. */
@Execution(ExecutionMode.CONCURRENT)
class MutationTest {
  /** A mutant that usually needs more than about 100 seeds has a scripted test instead. */
  private static final int MAX_SEED_COUNT = 3000;

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/mutants.txt", delimiter = '~', quoteCharacter = '`')
  void mutantIsDetected(
      String clause,
      String className,
      String original,
      String replacement,
      String detector,
      @TempDir Path outputDirectory)
      throws Exception {
    ClassLoader loader = new Mutant(className, original, replacement).compileClass(outputDirectory);

    if (detector.startsWith("ConcurrentHitTest#")) {
      assertTestFailsInChildJvm(outputDirectory, detector);
    } else if (detector.contains("#")) {
      assertTestFails(loader, detector);
    } else {
      Method search =
          loader.loadClass(getClass().getName()).getDeclaredMethod("findFailingSeed", String.class);
      assertThat((OptionalLong) invokeMethod(search, null, detector)).as(clause).isPresent();
    }
  }

  /** Lincheck sees only the application class path, so it needs its own JVM. */
  private void assertTestFailsInChildJvm(Path outputDirectory, String testName) throws Exception {
    ChildProcess.runCommand(
        Path.of("."),
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "--class-path",
        outputDirectory
            + ":"
            + Mutant.TEST_CLASS_DIRECTORY
            + ":"
            + System.getProperty("java.class.path"),
        getClass().getName(),
        testName);
  }

  public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
    assertTestFails(MutationTest.class.getClassLoader(), arguments[0]);
  }

  private static void assertTestFails(ClassLoader loader, String testName)
      throws IOException, ReflectiveOperationException {
    String[] classAndMethod = testName.split("#", 2);
    Class<?> testClass = loader.loadClass(Mutant.findTestClassName(classAndMethod[0]));
    Method testMethod = testClass.getDeclaredMethod(classAndMethod[1]);
    Object test = ReflectionSupport.newInstance(testClass);
    findAnnotatedMethods(testClass, BeforeEach.class, TOP_DOWN)
        .forEach(method -> invokeMethod(method, test));
    assertThat(catchThrowable(() -> invokeMethod(testMethod, test)))
        .as("failure of %s", testName)
        .satisfiesAnyOf(
            failure -> assertThat(failure).isInstanceOf(AssertionError.class),
            failure -> assertThat(failure).hasMessageContaining("cannot change from"));
  }

  static OptionalLong findFailingSeed(String detector) {
    String[] kindAndScenario = detector.split(" in ", 2);
    Scenario scenario =
        kindAndScenario.length == 2 ? Scenario.valueOf(kindAndScenario[1]) : Scenario.FAULTS;
    return LongStream.range(0, MAX_SEED_COUNT)
        .filter(
            seed -> {
              Throwable failure = catchThrowable(() -> Simulation.runSeed(scenario, seed, null));
              return failure instanceof InvariantViolation
                  && failure.getMessage().startsWith(kindAndScenario[0]);
            })
        .findFirst();
  }
}
