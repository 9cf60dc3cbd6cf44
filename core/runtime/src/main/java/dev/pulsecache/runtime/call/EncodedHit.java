package dev.pulsecache.runtime.call;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.determinism.CheckedRun;
import dev.pulsecache.protocol.manager.CachedResponse;
import java.util.function.Supplier;

/** A hit that is decoded when it is joined. It leaves an immutable value for later hits. */
final class EncodedHit<R> implements CallFuture<R> {
  private final CallScope scope;
  private final Callee callee;
  private final CachedResponse hit;
  private final ResponseDecoder<R> decoder;
  private boolean isCharged;

  EncodedHit(CallScope scope, Callee callee, CachedResponse hit, ResponseDecoder<R> decoder) {
    this.scope = scope;
    this.callee = callee;
    this.hit = hit;
    this.decoder = decoder;
  }

  int getBodyLength() {
    return hit.body().length;
  }

  @Override
  public R join() {
    RunMemory memory = scope.getMemory();
    Supplier<R> decoding = () -> Call.decode(callee, hit, decoder);
    R value = memory.decodeReserved(callee.name, hit.body(), decoding);
    if (!isCharged && !decoder.isIntermediate()) {
      long byteCount = ValueSize.measureBytes(value, getBodyLength());
      memory.chargeBytes(callee.name, Math.max(0, byteCount - getBodyLength()));
      isCharged = true;
      // A run that receives the shared value executes no constructor, and so no check in it.
      if (decoder.isShareable(value)
          && (CheckedRun.hasPassedChecks() || CheckedRun.checkDecoder(decoding))) {
        var shared = new DecodedValue(decoder, value, byteCount);
        hit.setAttachment(shared);
        scope.receivedValues.addValue(value, hit.body(), shared);
      }
    }
    return value;
  }
}
