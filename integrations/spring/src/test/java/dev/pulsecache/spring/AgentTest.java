package dev.pulsecache.spring;

import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.MTD_void;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.spring.instrumentation.Hook;
import dev.pulsecache.spring.instrumentation.HookTarget;
import dev.pulsecache.spring.tracking.Agent;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The agent is installed once, so each test of its installation starts a JVM. */
class AgentTest {
  @TempDir Path classDirectory;

  static final class Installer {
    /** Loads the class {@code arguments[0]} without linking it, and then installs the agent. */
    static void main(String[] arguments) throws ClassNotFoundException {
      Class.forName(arguments[0], false, Installer.class.getClassLoader());
      Agent.install();
      System.out.println("failure: " + Agent.getFailure());
    }
  }

  private String installAfterLoading(String className, byte[] bytes) throws Exception {
    Path file = classDirectory.resolve(className.replace('.', '/') + ".class");
    Files.createDirectories(file.getParent());
    Files.write(file, bytes);
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+EnableDynamicAgentLoading",
                "--class-path",
                classDirectory + File.pathSeparator + System.getProperty("java.class.path"),
                Installer.class.getName(),
                className)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  /** Boot's cache and actuator starters load such classes to evaluate their conditions. */
  @Test
  void installsDespiteLoadedTargetThatLacksOptionalDependency() throws Exception {
    byte[] bytes =
        ClassFile.of()
            .build(
                ClassDesc.of("library.OptionalCache"),
                builder ->
                    builder
                        .withInterfaceSymbols(ClassDesc.of("org.springframework.cache.Cache"))
                        .withMethodBody(
                            "throwException",
                            MTD_void.insertParameterTypes(0, ClassDesc.of("missing.Failure")),
                            ClassFile.ACC_STATIC,
                            code -> code.aload(0).athrow())
                        .withMethodBody(
                            "getNativeCache",
                            MethodTypeDesc.of(CD_Throwable),
                            ClassFile.ACC_PUBLIC,
                            code -> code.aconst_null().areturn()));

    assertThat(installAfterLoading("library.OptionalCache", bytes)).contains("failure: null");
  }

  @Test
  void disablesCachingIfLibraryLacksTargetMethod() throws Exception {
    String className = "org.apache.ibatis.cache.TransactionalCacheManager";

    assertThat(
            installAfterLoading(className, ClassFile.of().build(ClassDesc.of(className), _ -> {})))
        .containsPattern("failure: .*CACHE_READ needs the method " + className + ".getObject");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "java/lang/Renamed run",
        "org/springframework/cache/Renamed get",
        "+org/springframework/cache/Cache get renamed"
      })
  void rejectsTargetThatPresentLibraryLacks(String text) {
    assertThatThrownBy(
            () -> HookTarget.parse(Hook.CACHE_READ, text).checkClass(getClass().getClassLoader()))
        .hasMessageMatching("the hook CACHE_READ needs .*[Rr]enamed.*");
  }

  @Test
  void librariesOfTestsHaveAllTargets() throws IOException {
    ClassLoader loader = getClass().getClassLoader();
    var softly = new SoftAssertions();
    for (HookTarget target : HookTarget.listTargets()) {
      try (InputStream file = loader.getResourceAsStream(target.className() + ".class")) {
        byte[] bytes = file == null ? null : file.readAllBytes();
        softly
            .assertThatCode(
                () -> {
                  target.checkClass(loader);
                  if (bytes != null) {
                    target.checkMethods(ClassFile.of().parse(bytes));
                  }
                })
            .doesNotThrowAnyException();
      }
    }
    softly.assertAll();
  }
}
