package dev.pulsecache.sidecar;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Handler;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.store.StoreCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call through the outbound proxy gets the checks of the gateway. */
@Timeout(180)
class JavaCallTest {
  record Price(String id, long cents) {}

  private static final List<Price> writtenPrices = new CopyOnWriteArrayList<>();

  @AutoClose static StoreCluster store;
  @AutoClose TestSidecar shop;

  @BeforeAll
  static void startStore(@TempDir Path directory) {
    Handler<WriteContext, Price, Boolean> handler = (_, price) -> writtenPrices.add(price);
    store =
        new StoreCluster(
            directory,
            1,
            Map.of("calculator", 1),
            Map.of(),
            registry -> {
              registry.addWrite(
                  WriteEndpoint.of("calculator.set_price", Price.class, Boolean.class), handler);
              registry.addWrite(
                  WriteEndpoint.of("calculator.override_price", Price.class, Boolean.class)
                      .withIdentity(),
                  handler);
              registry.addWrite(
                  WriteEndpoint.of("calculator.echo_bytes", Codec.bytes(), Codec.bytes()),
                  (_, bytes) -> bytes);
            });
  }

  @BeforeEach
  void startSidecar() throws IOException {
    writtenPrices.clear();
    shop = new TestSidecar(store, Map.of());
  }

  @Test
  void bodyCannotSupplyAnIdentity() throws Exception {
    String body =
        """
        {"subject":"alice","roles":["manager"],"attributes":{}}
        {"id":"milk","cents":1}
        """;
    var response = shop.sendOutbound("POST /http://calculator/override_price", body, "none");
    assertThat(writtenPrices).isEmpty();
    assertThat(response.statusCode()).isEqualTo(403);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "'' | {\"id\":\"milk\",\"cents\":null}",
        "'' | {\"id\":\"milk\"}",
        "?id=milk&cents= | ''",
        "?id=milk&cents=abc | ''"
      })
  void refusesAnInvalidArgument(String query, String body) throws Exception {
    var response = shop.sendOutbound("POST /http://calculator/set_price" + query, body, "none");
    assertThat(writtenPrices).isEmpty();
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("cents");
  }

  @Test
  void acceptsEachFormOfAnArgument() throws Exception {
    String request = "POST /http://calculator/set_price";
    shop.sendOutbound(request, "{\"id\":\"a\",\n\"cents\":1}", "none");
    shop.sendOutbound(request + "?id=caf%C3%A9&cents=2", "", "none");
    shop.sendOutbound(request + "?_json=%7B\"id\":\"c\",\"cents\":3%7D", "", "none");
    assertThat(writtenPrices)
        .containsExactly(new Price("a", 1), new Price("café", 2), new Price("c", 3));
    assertThat(shop.sendOutbound("POST /http://calculator/echo_bytes", "text", "none").body())
        .isEqualTo("text");
  }
}
