package dev.pulsecache.launcher;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InvalidInputException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApplicationLoaderTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          class: shop.Absent, classpath: ["src/*"] | shop.Absent was not found
          class: Shop, classpath: [absent.jar]     | absent.jar does not exist
          class: Shop, classpath: ["absent/*"]     | absent does not exist
          class: java.lang.String                  | does not implement
          class: dev.pulsecache.api.Application    | public constructor
          """)
  void explainsWhyTheClassCannotBeUsed(String fields, String expectedMessage) {
    ClusterConfig config = ClusterFile.parse("application: {" + fields + "}").getConfig();

    assertThatThrownBy(() -> ApplicationLoader.loadApplication(config.application()))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(expectedMessage);
  }
}
