package dev.pulsecache.http;

import static dev.pulsecache.http.server.RawHttpClient.formatRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.pulsecache.api.Identity;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.http.server.RawHttpClient;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A handler gets the request that the client sent, even if encoding it would lose a part. */
class RequestFieldsTest {
  private static final AtomicInteger currentDay = new AtomicInteger();

  record Login(
      @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String pin, @Nullable Integer day) {
    Login {
      day = day == null ? currentDay.get() : day;
    }
  }

  static final class Patch {
    @SuppressWarnings("NullableOptional") // Null keeps a value, and an empty Optional clears it.
    public @Nullable Optional<String> phone;
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class Visit {
    public @Nullable String source = "web";
  }

  @AutoClose
  private final GatewayProcess shop =
      new GatewayProcess("request_timeout: 60s", RequestFieldsTest::addEndpoints);

  RequestFieldsTest() throws IOException {}

  private static void addEndpoints(Registry registry) {
    registry.setAuthenticator("Authorization", (_, header) -> Identity.of(header));
    registry.addWrite(
        WriteEndpoint.of("shop.has_source", Visit.class, Boolean.class),
        (_, visit) -> visit.source != null);
    registry.addWrite(
        WriteEndpoint.of("shop.set_pin", Login.class, String.class).withIdentity(),
        (context, login) -> context.getIdentity().subject() + login.pin());
    registry.addRead(
        ReadEndpoint.of("shop.check_pin", Login.class, String.class),
        (_, login) -> login.pin() + login.day());
    registry.addWrite(
        WriteEndpoint.of("shop.has_phone", Patch.class, Boolean.class),
        (_, patch) -> patch.phone != null);
    registry.addWrite(
        WriteEndpoint.of("shop.forward", Patch.class, Boolean.class),
        (context, patch) ->
            context.call(WriteEndpoint.of("shop.has_phone", Patch.class, Boolean.class), patch));
  }

  private RawHttpClient.Response sendRequest(String methodAndTarget, String body)
      throws IOException {
    return RawHttpClient.fetchResponse(
        shop.gateway.getAddress(),
        formatRequest(methodAndTarget, "Authorization: ann", "Content-Length: " + body.length())
            + body);
  }

  @Test
  void handlerGetsWriteOnlyField() throws IOException {
    assertThat(sendRequest("POST /shop/set_pin", "{\"pin\":\"12\"}").body()).isEqualTo("\"ann12\"");
    assertThat(sendRequest("POST /shop/set_pin?pin=34", "").body()).isEqualTo("\"ann34\"");
  }

  @Test
  void handlerTellsOmittedFieldFromNull() throws IOException {
    assertThat(sendRequest("POST /shop/has_phone", "{}").body()).isEqualTo("false");
    assertThat(sendRequest("POST /shop/has_phone", "{\"phone\":null}").body()).isEqualTo("true");
  }

  @Test
  void calleeTellsOmittedFieldFromNull() throws IOException {
    assertThat(sendRequest("POST /shop/forward", "{}").body()).isEqualTo("false");
    assertThat(sendRequest("POST /shop/forward", "{\"phone\":null}").body()).isEqualTo("true");
  }

  @Test
  void cacheKeyHasWriteOnlyFieldAndDefaults() throws IOException {
    currentDay.set(1);
    assertThat(sendRequest("GET /shop/check_pin?pin=a", "").body()).isEqualTo("\"a1\"");
    assertThat(sendRequest("GET /shop/check_pin?pin=%61", "").head()).contains("pulse; hit");
    assertThat(sendRequest("GET /shop/check_pin?pin=b", "").body()).isEqualTo("\"b1\"");

    currentDay.set(2);

    assertThat(sendRequest("GET /shop/check_pin?pin=a", "").body()).isEqualTo("\"a2\"");
  }

  @Test
  void handlerGetsNullThatTheEncodingWouldOmit() throws IOException {
    assertThat(sendRequest("POST /shop/has_source", "{}").body()).isEqualTo("true");
    assertThat(sendRequest("POST /shop/has_source", "{\"source\":null}").body()).isEqualTo("false");
  }
}
