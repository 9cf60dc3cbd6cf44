import dev.pulsecache.api.Application;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;

/** One typed read endpoint whose JSON response has 512 bytes. */
public final class ItemApplication implements Application {
  public record ItemRequest(int item) {}

  public record Item(String description) {}

  @Override
  public void register(Registry registry) {
    registry.addRead(
        ReadEndpoint.of("shop.get_item", ItemRequest.class, Item.class),
        (_, request) -> new Item("%494d".formatted(request.item())));
  }
}
