package dev.pulsecache.grpc;

import io.grpc.Metadata;
import io.grpc.Status;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a server sent for one call.
 *
 * @param headers null if the server sent only trailers
 * @param messages serialized and uncompressed
 */
record UnaryResponse(
    @Nullable Metadata headers, List<ByteBuffer> messages, Status status, Metadata trailers) {
  static UnaryResponse ofFailure(Status status) {
    return new UnaryResponse(null, List.of(), status, new Metadata());
  }
}
