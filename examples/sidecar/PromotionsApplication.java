import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.NotFoundException;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.sidecar.api.HttpService;
import java.net.URLEncoder;

/** A Java service that one Node.js service calls, and that calls another. */
public final class PromotionsApplication implements Application {
  private static final HttpService CATALOG = HttpService.of("catalog");
  private static final int DISCOUNT_CENTS = 10;

  public record PriceRequest(String product) {}

  @Override
  public void register(Registry registry) {
    registry.addRead(
        ReadEndpoint.of("promotions.get_member_price", PriceRequest.class, Integer.class),
        PromotionsApplication::getMemberPrice);
  }

  private static int getMemberPrice(ReadContext context, PriceRequest request) {
    HttpMessage response =
        CATALOG.sendGet(context, "/prices/" + URLEncoder.encode(request.product(), UTF_8));
    String body = new String(response.getBody(), UTF_8);
    return switch (response.getStatusCode()) {
      case 200 -> Integer.parseInt(body) - DISCOUNT_CENTS;
      case 404 -> throw new NotFoundException(body);
      default -> throw new ServiceException(ServiceException.Kind.UNAVAILABLE, body);
    };
  }
}
