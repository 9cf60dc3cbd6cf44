package dev.pulsecache.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SystemResolverTest {
  @Test
  void resolvesBothAddressFamilies() throws IOException {
    assertThat(SystemResolver.resolveName("localhost"))
        .contains(InetAddress.ofLiteral("127.0.0.1"));
    assertThat(SystemResolver.resolveName("fd00::12"))
        .containsExactly(InetAddress.ofLiteral("fd00::12"));
  }

  @Test
  void seesEachChangeAtTheNextLookup(@TempDir Path directory) throws IOException {
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "");
    InetAddress.getAllByName("localhost"); // The JDK reads the property once, and must not see it.
    System.setProperty("jdk.net.hosts.file", hostsFile.toString());
    try {
      assertThat(SystemResolver.resolveName("prices.test")).isEmpty();
      Files.writeString(hostsFile, "127.0.0.2 prices.test\n127.0.0.3 prices.test\n");
      assertThat(SystemResolver.resolveName("prices.test")).hasSize(2);
      Files.writeString(hostsFile, "127.0.0.3 prices.test\n");
      assertThat(SystemResolver.resolveName("prices.test"))
          .containsExactly(InetAddress.ofLiteral("127.0.0.3"));
    } finally {
      System.clearProperty("jdk.net.hosts.file");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"prices.shop.", "prices.shop.test."})
  void reportsAnOutageIfAnyQueryOfAMissingNameFails(String failingName) throws IOException {
    SystemResolver.Query query =
        (name, _) -> {
          if (name.equals(failingName)) {
            throw new IOException("SERVFAIL");
          }
          return List.of();
        };

    assertThatThrownBy(() -> SystemResolver.resolveName("prices.shop", query, List.of("test")))
        .hasMessage("SERVFAIL");
    assertThat(SystemResolver.resolveName("stock.shop", query, List.of("test"))).isEmpty();
  }
}
