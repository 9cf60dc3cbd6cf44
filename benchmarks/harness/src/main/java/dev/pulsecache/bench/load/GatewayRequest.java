package dev.pulsecache.bench.load;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.bench.service.CallResult;
import dev.pulsecache.bench.service.JsonResultCodec;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.config.Address;
import dev.pulsecache.http.client.PooledRequest;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.expression.Value;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpResponse;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** An {@link Attempt} as an HTTP request to one gateway. */
final class GatewayRequest extends PooledRequest {
  final Address gateway;

  private final GatewayClient client;
  private final Attempt attempt;

  GatewayRequest(GatewayClient client, Attempt attempt, Address gateway) {
    this.client = client;
    this.attempt = attempt;
    this.gateway = gateway;
  }

  @Override
  protected ByteBuf encodeMessage(ByteBufAllocator allocator) {
    ByteBuf message = ByteBufUtil.writeAscii(allocator, formatRequest(attempt.invocation));
    attempt.sentNs = client.clock.getTimeNs();
    return message;
  }

  @Override
  protected int getPriority() {
    return attempt.invocation.endpoint().criticality().compareTo(Criticality.NORMAL);
  }

  @Override
  protected void handleResponse(FullHttpResponse response, boolean isFramingExact) {
    if (client.isUnreachable(gateway)) {
      return;
    }
    int status = response.status().code();
    CallResult result = status == 200 ? decodeResult(response.content()) : null;
    if (result != null) {
      client.completeAttempt(attempt, result, gateway);
    } else {
      client.failAttempt(
          attempt,
          switch (status) {
            case 503 -> Failure.REFUSED;
            case 504 -> Failure.OUTCOME_UNKNOWN;
            default -> Failure.BAD_RESPONSE;
          });
    }
  }

  @Override
  protected void handleFailure(Throwable cause) {
    if (wasSent()) {
      client.failAttempt(attempt, Failure.DISCONNECTED);
    } else {
      client.handleConnectFailure(gateway, attempt);
    }
  }

  /** Returns null for a body that is malformed, or shorter than the endpoint's stated size. */
  private @Nullable CallResult decodeResult(ByteBuf body) {
    if (body.readableBytes() < attempt.invocation.endpoint().responseBytes()) {
      return null;
    }
    try {
      return JsonResultCodec.decodeBody(body.nioBuffer());
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  private String formatRequest(Invocation invocation) {
    EndpointSpec endpoint = invocation.endpoint();
    var text = new StringBuilder(160).append(endpoint.isWrite() ? "POST /" : "GET /");
    text.append(endpoint.service()).append('/').append(endpoint.method());
    for (int index = 0; index < invocation.arguments().size(); index++) {
      Value argument = invocation.arguments().get(index);
      text.append(index == 0 ? '?' : '&').append(endpoint.argumentNames().get(index)).append('=');
      text.append(URLEncoder.encode(argument.toString(), StandardCharsets.US_ASCII));
    }
    text.append(" HTTP/1.1\r\n").append("Host: ").append(gateway).append("\r\n");
    return text.append(endpoint.isWrite() ? "Content-Length: 0\r\n\r\n" : "\r\n").toString();
  }
}
