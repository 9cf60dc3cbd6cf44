package dev.pulsecache.store.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildIdsTest {
  @Test
  void idDependsOnlyOnClassesAndEndpoints(@TempDir Path directory) throws IOException {
    Path classes = Files.createDirectory(directory.resolve("classes"));
    Files.writeString(classes.resolve("Shop.class"), "first");
    Path jar = directory.resolve("shop.jar");
    try (var output = new ZipOutputStream(Files.newOutputStream(jar))) {
      for (String name : List.of("Shop.class", "build.properties")) {
        output.putNextEntry(new ZipEntry(name));
        output.write((name.equals("Shop.class") ? "first" : "time=1").getBytes(UTF_8));
      }
    }
    String id = computeId(jar, "shop.get");

    assertThat(computeId(classes, "shop.get")).isEqualTo(id);
    assertThat(computeId(classes, "shop.list")).isNotEqualTo(id);
    Files.writeString(classes.resolve("Shop.class"), "second");
    assertThat(computeId(classes, "shop.get")).isNotEqualTo(id);
  }

  @Test
  void ignoresACycleOfLinks(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("Shop.class"), "first");
    String id = computeId(directory, "shop.get");

    Files.createSymbolicLink(directory.resolve("cycle"), directory);

    assertThat(computeId(directory, "shop.get")).isEqualTo(id);
  }

  @Test
  void coversExactlyTheClassPathAndTheJarsOfItsManifests(@TempDir Path directory)
      throws IOException {
    Path launcher = directory.resolve("launcher.jar");
    Path library = directory.resolve("library.jar");
    var manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    try (var output = new JarOutputStream(Files.newOutputStream(library), manifest)) {
      output.putNextEntry(new ZipEntry("Shop.class"));
      output.write(1);
    }
    manifest.getMainAttributes().putValue("Class-Path", "library.jar");
    new JarOutputStream(Files.newOutputStream(launcher), manifest).close();

    assertThat(BuildIds.computeClassPathId(launcher.toString()))
        .isEqualTo(BuildIds.computeBuildId(List.of(library.toUri().toURL()), List.of()));
  }

  private static String computeId(Path entry, String endpointName) throws IOException {
    return BuildIds.computeBuildId(List.of(entry.toUri().toURL()), List.of(endpointName));
  }
}
