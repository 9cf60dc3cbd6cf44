package dev.pulsecache.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.pulsecache.api.Application;
import dev.pulsecache.api.Codec;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;
import org.slf4j.simple.SimpleLogger;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;

class ApplicationClassLoaderTest {
  private static final String PROVIDERS = "META-INF/services/org.slf4j.spi.SLF4JServiceProvider";

  @TempDir Path directory;

  @Test
  void sharesTheApiAndIdenticalLibraries() throws Exception {
    List<Class<?>> types =
        List.of(Application.class, JsonValue.class, JsonNode.class, Logger.class);
    try (var loader = createLoader(types)) {
      for (Class<?> type : types) {
        assertThat(loader.loadClass(type.getName())).isSameAs(type);
      }
    }
  }

  @Test
  void prefersTheApplicationsCopyAndDoesNotMixVersions() throws Exception {
    writeResource("META-INF/maven/org.slf4j/slf4j-api/pom.properties");
    try (var loader = createLoader(List.of(Logger.class, Hashing.class))) {
      assertThat(loader.loadClass(Logger.class.getName()).getClassLoader()).isSameAs(loader);
      assertThat(loader.loadClass(Hashing.class.getName()).getClassLoader()).isSameAs(loader);
      assertThat(Collections.list(loader.getResources(PROVIDERS))).isEmpty();
      assertThatThrownBy(() -> loader.loadClass(SimpleLogger.class.getName()))
          .isInstanceOf(ClassNotFoundException.class);
    }
  }

  @Test
  void hidesTheJacksonModulesOfTheServer() throws Exception {
    String modules = "META-INF/services/tools.jackson.databind.JacksonModule";
    writeResource(modules);
    try (var parent = new URLClassLoader(new URL[] {directory.toUri().toURL()});
        var loader = new ApplicationClassLoader(new URL[0], parent)) {
      assertThat(Collections.list(parent.getResources(modules))).isNotEmpty();
      assertThat(Collections.list(loader.getResources(modules))).isEmpty();
    }
  }

  @Test
  void codecRefusesTreeOfAnotherJacksonVersion() throws Exception {
    try (var loader =
        new URLClassLoader(
            listJars(List.of(JsonNode.class, JsonParser.class, JsonValue.class)), null)) {
      Class<?> type = loader.loadClass(JsonNode.class.getName());

      assertThatThrownBy(() -> Codec.json(type)).hasMessageContaining("another version of Jackson");
    }
  }

  private void writeResource(String name) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    Files.writeString(directory.resolve(name), "version=1");
  }

  private ApplicationClassLoader createLoader(List<Class<?>> types) throws IOException {
    List<URL> urls = new ArrayList<>(List.of(listJars(types)));
    urls.addFirst(directory.toUri().toURL());
    return new ApplicationClassLoader(urls.toArray(URL[]::new), getClass().getClassLoader());
  }

  private static URL[] listJars(List<Class<?>> types) {
    return types.stream()
        .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
        .toArray(URL[]::new);
  }
}
