package dev.pulsecache.sidecar.api;

import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.WriteEndpoint;
import java.util.Map;

/**
 * The endpoints of a service behind a sidecar. Any response of the application, an error status
 * too, is returned as a message. Immutable: declare each one as a constant.
 *
 * @param readEndpoint takes GET and HEAD requests
 * @param writeEndpoint takes requests of any method
 */
public record HttpService(
    ReadEndpoint<HttpMessage, HttpMessage> readEndpoint,
    WriteEndpoint<HttpMessage, HttpMessage> writeEndpoint) {
  /** Returns the service that the cluster file names {@code service}. */
  public static HttpService of(String service) {
    return new HttpService(
        ReadEndpoint.of(service + ".http_read", HttpMessage.CODEC, HttpMessage.CODEC),
        WriteEndpoint.of(service + ".http_write", HttpMessage.CODEC, HttpMessage.CODEC));
  }

  /** Sends {@code GET target}, with the service's name as the {@code Host} header. */
  public HttpMessage sendGet(ReadContext context, String target) {
    var headers = Map.of("Host", readEndpoint.getService()).entrySet();
    return context.call(
        readEndpoint, HttpMessage.createRequest("GET", target, headers, new byte[0]));
  }
}
