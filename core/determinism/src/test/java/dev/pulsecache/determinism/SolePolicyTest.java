package dev.pulsecache.determinism;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.determinism.allowlist.Profile;
import dev.pulsecache.determinism.allowlist.TrustedCalls;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SolePolicyTest {
  private static final String PREFIX = SolePolicyTest.class.getName();

  static final class Handler {
    static final class Settings {
      static long offsetNs;

      private Settings() {}
    }

    private Handler() {}

    static long readInputs() {
      return System.nanoTime() + Settings.offsetNs + Runtime.getRuntime().freeMemory();
    }
  }

  /** Needs a JVM of its own, because the other tests create many policies. */
  static final class Program {
    private static final int COMPILATION_RUN_COUNT = 50_000;

    private Program() {}

    public static void main(String[] arguments) {
      ApplicationCode.addOrganization(Handler.class);
      if (arguments.length > 0) {
        var trustedCalls = TrustedCalls.parse(Profile.JAVA_HANDLER, List.of(arguments));
        var policy = new CodePolicy(Profile.JAVA_HANDLER, trustedCalls, TrustedCalls.NONE);
        System.out.println(listViolations(policy, COMPILATION_RUN_COUNT));
        System.out.println(listViolations(policy.getWritePolicy(), 1));
        return;
      }
      CodePolicy first =
          createPolicy(
              "java.lang.System.nanoTime",
              "java.lang.Runtime.getRuntime",
              PREFIX + ".Handler.Settings.*");
      System.out.println(listViolations(first, COMPILATION_RUN_COUNT));
      System.out.println(listViolations(createPolicy("java.lang.Runtime.*"), 1));
      System.out.println(listViolations(first, 1));
    }

    private static CodePolicy createPolicy(String... trustedCalls) {
      return new CodePolicy(
          Profile.JAVA_HANDLER, TrustedCalls.parse(Profile.JAVA_HANDLER, List.of(trustedCalls)));
    }

    private static Set<String> listViolations(CodePolicy policy, int runCount) {
      Set<String> members = new TreeSet<>();
      var run = new CheckedRun(policy, violation -> members.add(violation.member()));
      try (var _ = run.enter()) {
        for (int index = 0; index < runCount; index++) {
          var _ = Handler.readInputs();
        }
      }
      return members;
    }
  }

  @Test
  void secondPolicyRestoresHooksOfCompiledCode() throws Exception {
    assertThat(runProgram())
        .containsExactly(
            "[java.lang.Runtime.freeMemory]",
            "[" + PREFIX + "$Handler$Settings.offsetNs, java.lang.System.nanoTime]",
            "[java.lang.Runtime.freeMemory]");
  }

  @Test
  void keepsHooksThatOnlyTheWritePolicyNeeds() throws Exception {
    assertThat(runProgram("java.lang.**", PREFIX + ".Handler.Settings.*"))
        .satisfiesExactly(
            readViolations -> assertThat(readViolations).isEqualTo("[]"),
            writeViolations ->
                assertThat(writeViolations).contains("offsetNs", "nanoTime", "freeMemory"));
  }

  private static List<String> runProgram(String... arguments) throws Exception {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-javaagent:" + ApplicationCode.getAgentJar(),
            "-Xbatch",
            "-cp",
            System.getProperty("java.class.path"),
            Program.class.getName());
    builder.command().addAll(List.of(arguments));
    Process process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).isZero();
    return output.lines().toList();
  }
}
