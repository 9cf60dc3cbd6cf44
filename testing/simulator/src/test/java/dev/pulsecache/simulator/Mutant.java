package dev.pulsecache.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * The protocol with one clause disabled, by a replacement in the source of one class.
 *
 * @param original source text that occurs exactly once in the class, ignoring whitespace
 */
record Mutant(String className, String original, String replacement) {
  private static final Path SOURCE_DIRECTORY =
      Path.of("../../core/protocol/src/main/java/dev/pulsecache/protocol");
  static final Path TEST_CLASS_DIRECTORY = Path.of("../../core/protocol/target/test-classes");

  /** Defines its own copy of every class of this project, preferring those in a directory. */
  private static final class IsolatingClassLoader extends ClassLoader {
    private final Path classDirectory;

    IsolatingClassLoader(Path classDirectory) {
      super(Mutant.class.getClassLoader());
      this.classDirectory = classDirectory;
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      if (!name.startsWith("dev.pulsecache.")) {
        return super.loadClass(name, resolve);
      }
      Class<?> loadedClass = findLoadedClass(name);
      if (loadedClass != null) {
        return loadedClass;
      }
      String fileName = name.replace('.', '/') + ".class";
      Path mutatedFile = classDirectory.resolve(fileName);
      Path file = Files.exists(mutatedFile) ? mutatedFile : TEST_CLASS_DIRECTORY.resolve(fileName);
      try (InputStream input =
          Files.exists(file) ? Files.newInputStream(file) : getResourceAsStream(fileName)) {
        byte[] bytecode = input.readAllBytes();
        return defineClass(name, bytecode, 0, bytecode.length);
      } catch (IOException e) {
        throw new ClassNotFoundException(name, e);
      }
    }
  }

  /** Returns the qualified name of a test class of the protocol module. */
  static String findTestClassName(String simpleName) throws IOException {
    Path file = findFile(TEST_CLASS_DIRECTORY, simpleName + ".class");
    String packagePath = TEST_CLASS_DIRECTORY.relativize(file.getParent()).toString();
    return packagePath.replace('/', '.') + "." + simpleName;
  }

  private static Path findFile(Path directory, String fileName) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      List<Path> matches = files.filter(file -> file.endsWith(fileName)).toList();
      assertThat(matches).as("files named %s in %s", fileName, directory).hasSize(1);
      return matches.getFirst();
    }
  }

  /** Compiles the mutated class, and returns a loader in which it replaces the original. */
  ClassLoader compileClass(Path outputDirectory) throws IOException {
    String fileName = className + ".java";
    String pattern =
        original
            .replace(" ", "")
            .chars()
            .mapToObj(Character::toString)
            .map(Pattern::quote)
            .collect(joining("\\s*"));
    Matcher matcher =
        Pattern.compile(pattern).matcher(Files.readString(findFile(SOURCE_DIRECTORY, fileName)));
    assertThat(matcher.results().count())
        .as(
            "occurrences of `%s` in %s; update mutants.txt if the code has changed",
            original, fileName)
        .isEqualTo(1);
    Path source = outputDirectory.resolve(fileName);
    Files.writeString(source, matcher.replaceFirst(Matcher.quoteReplacement(replacement)));

    var errors = new ByteArrayOutputStream();
    int exitStatus =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                errors,
                "-proc:none",
                "-d",
                outputDirectory.toString(),
                source.toString());
    assertThat(exitStatus).as("exit status of javac: %s", errors.toString(UTF_8)).isZero();
    return new IsolatingClassLoader(outputDirectory);
  }
}
