package dev.pulsecache.store.term;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.ApplicationConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.determinism.ApplicationCode;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.zip.ZipEntry;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.DefaultLocale;
import org.junitpioneer.jupiter.DefaultTimeZone;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.RestoreSystemProperties;

final class ValueVersionTest {
  /** Lists no class path, as when the jars are in lib/applications. */
  private static final ApplicationConfig CONFIG =
      requireNonNull(ClusterFile.parse("application: {class: Shop}").getConfig().application());

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"values 1.jar", "application.jar"})
  void followsTheContentOfEveryLoadableJar(String listedJar) throws IOException {
    long version = computeVersion("first", listedJar, 100);

    assertThat(computeVersion("copy", listedJar, 100)).isEqualTo(version);
    assertThat(computeVersion("changed", listedJar, 200)).isNotEqualTo(version);
  }

  private long computeVersion(String name, String listedJar, int initialValue) throws IOException {
    Path installation = Files.createDirectory(directory.resolve(name));
    writeJar(installation.resolve("application.jar"), "absent.jar library.jar", 0);
    writeJar(installation.resolve("library.jar"), "application.jar values%201.jar", 0);
    writeJar(installation.resolve("values 1.jar"), "", initialValue);
    try (var loader =
        new URLClassLoader(new URL[] {installation.resolve(listedJar).toUri().toURL()})) {
      return ValueVersion.computeVersion(CONFIG, loader);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"application.jar", "library.jar", "absent.jar"})
  void attributesFollowEveryLoadableJar(String writtenJar) throws IOException {
    Path jar = directory.resolve("application.jar");
    Files.createSymbolicLink(directory.resolve("cycle"), directory);
    writeJar(jar, "absent.jar library.jar cycle/application.jar", 0);
    writeJar(directory.resolve("library.jar"), "", 0);
    try (var loader = new URLClassLoader(new URL[] {jar.toUri().toURL()})) {
      var manifestClassPaths = new HashMap<Path, String>();
      long hash = ValueVersion.hashFileAttributes(loader, manifestClassPaths);
      assertThat(ValueVersion.hashFileAttributes(loader, manifestClassPaths)).isEqualTo(hash);

      writeJar(
          directory.resolve(writtenJar),
          "a-name-that-changes-the-size-of-this-file-by-many-bytes-0123456789.jar",
          1);

      assertThat(ValueVersion.hashFileAttributes(loader, manifestClassPaths)).isNotEqualTo(hash);
    }
  }

  private static void writeJar(Path file, String classPath, int content) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
    manifest.getMainAttributes().putValue("Content", Integer.toString(content));
    var entry = new ZipEntry("META-INF/MANIFEST.MF");
    entry.setTime(0);
    try (var jar = new JarOutputStream(Files.newOutputStream(file))) {
      jar.putNextEntry(entry);
      manifest.write(jar);
    }
  }

  @Test
  @RestoreSystemProperties
  void followsAPropertyThatAnInitializerMayRead() throws IOException {
    long version = computeVersion(PlanReader.class);

    System.setProperty("shop.unrelated", "1");
    assertThat(computeVersion(PlanReader.class)).isEqualTo(version);
    System.setProperty("shop.default-plan", "trial");
    assertThat(computeVersion(PlanReader.class)).isNotEqualTo(version);
  }

  @Test
  @RestoreSystemProperties
  @ExpectedToFail(
      value = "What a library, a clock or the network gives an initializer is not in the version",
      withExceptions = AssertionError.class)
  void followsAPropertyThatAnInitializerReadsThroughALibrary() throws IOException {
    long version = computeVersion(LibraryReader.class);
    System.setProperty("shop.default-plan", "trial");

    assertThat(computeVersion(LibraryReader.class)).isNotEqualTo(version);
  }

  @Test
  void listsAllInputsOnlyIfANameIsNotConstant() throws IOException {
    assertThat(readInputs(PlanReader.class)).containsOnlyKeys("environment PATH");
    assertThat(readInputs(BranchReader.class)).containsKey("property user.dir");
    assertThat(readInputs(ReferenceReader.class)).hasSameSizeAs(System.getenv());
    assertThat(readInputs(PlanFileReader.class)).isNotEqualTo(readInputs(PlanFileReader.class));
  }

  static final class LinkReader {
    static Path resolveRelease() throws IOException {
      return Path.of("current").toRealPath();
    }
  }

  @Test
  @ExpectedToFail(
      value = "The content of a file that an initializer reads is unknown",
      withExceptions = AssertionError.class)
  void replicasAgreeAlthoughTheApplicationUsesFiles() throws IOException {
    assertThat(computeVersion(PlanFileReader.class))
        .isEqualTo(computeVersion(PlanFileReader.class));
  }

  @Test
  void targetOfALinkIsAnInput() throws IOException {
    assertThat(readInputs(LinkReader.class)).isNotEqualTo(readInputs(LinkReader.class));
  }

  /** The name of an array of such a class has no package either. */
  @Test
  void readsAnEnumOfTheUnnamedPackage() throws Exception {
    Path source = Files.writeString(directory.resolve("Tier.java"), "enum Tier { FREE }");
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", source.toString()))
        .isZero();

    try (var loader = new URLClassLoader(new URL[] {directory.toUri().toURL()})) {
      assertThat(readInputs(loader.loadClass("Tier"))).isEmpty();
    }
  }

  private static Map<String, String> readInputs(Class<?> application) throws IOException {
    ApplicationCode.addOrganization(application);
    return ProcessInputs.readInputs(application.getName(), application.getClassLoader());
  }

  private long computeVersion(Class<?> application) throws IOException {
    ApplicationCode.addOrganization(application);
    String text = "application: {class: '%s'}".formatted(application.getName());
    return ValueVersion.computeVersion(
        requireNonNull(ClusterFile.parse(text).getConfig().application()),
        application.getClassLoader());
  }

  @Test
  @DefaultLocale("en-US")
  @DefaultTimeZone("UTC")
  void followsTheDefaultLocaleAndTimeZone() throws IOException {
    long version = computeVersion("first", "application.jar", 100);
    Locale.setDefault(Locale.GERMANY);
    long germanVersion = computeVersion("second", "application.jar", 100);
    TimeZone.setDefault(TimeZone.getTimeZone("Europe/Berlin"));

    assertThat(List.of(version, germanVersion, computeVersion("third", "application.jar", 100)))
        .doesNotHaveDuplicates();
  }

  @Test
  void followsTheNamesInAClassDirectory() throws IOException {
    Path file = Files.writeString(directory.resolve("discount.txt"), "30");
    try (var loader = new URLClassLoader(new URL[] {directory.toUri().toURL()})) {
      long version = ValueVersion.computeVersion(CONFIG, loader);
      Files.move(file, directory.resolve("discount.txt.disabled"));

      assertThat(ValueVersion.computeVersion(CONFIG, loader)).isNotEqualTo(version);
    }
  }
}
