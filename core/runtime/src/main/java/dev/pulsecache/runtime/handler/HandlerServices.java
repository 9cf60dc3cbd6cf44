package dev.pulsecache.runtime.handler;

import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.runtime.call.CallPolicy;
import dev.pulsecache.runtime.call.CallScope;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.routing.Membership;
import dev.pulsecache.runtime.scheduler.HandlerScheduler;
import dev.pulsecache.transport.IoLoop;
import java.util.function.Function;

/**
 * The parts of an instance that handlers use.
 *
 * @param storeFactory returns the store as seen from one handler run
 */
public record HandlerServices(
    IoLoop loop,
    HandlerScheduler scheduler,
    Caller caller,
    Membership membership,
    Function<CallScope, StoreWriter> storeFactory) {
  public HandlerContext createDetachedContext(CallPolicy policy) {
    return new HandlerContext(this, new CallScope(caller, null, policy));
  }
}
