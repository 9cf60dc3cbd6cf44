package dev.pulsecache.http;

import static dev.pulsecache.http.server.RawHttpClient.formatRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Identity;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.http.server.RawHttpClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class AuthenticationDeadlineTest {
  @Test
  void countsAuthenticationTowardTheRequestTimeout() throws Exception {
    try (var process =
        new GatewayProcess(
            "request_timeout: 3s",
            registry -> {
              registry.setAuthenticator(
                  "Authorization",
                  (_, _) -> {
                    Thread.sleep(2000);
                    return Identity.of("a");
                  });
              registry.addRead(
                  ReadEndpoint.of("shop.get", Void.class, Integer.class).withIdentity(),
                  (_, _) -> {
                    Thread.sleep(2800);
                    return 1;
                  });
            })) {
      var response =
          RawHttpClient.fetchResponse(
              process.gateway.getAddress(), formatRequest("GET /shop/get", "Authorization: a"));

      // On a slow machine the authentication itself times out, with 503.
      assertThat(response.getStatusCode()).isIn(503, 504);
    }
  }
}
