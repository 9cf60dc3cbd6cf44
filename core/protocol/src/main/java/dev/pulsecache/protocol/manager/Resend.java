package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.RequestKind;
import java.util.function.Consumer;

/**
 * A read that the manager wants sent, uncoalesced and without a cache lookup, to whichever process
 * now serves it (R16, R17).
 *
 * @param routingHash as it was passed to {@link HolderLink#install}
 * @param listener receives the outcome once, on the manager's thread, at the latest after about
 *     {@code timeoutNs}
 * @param congestionListener runs on that thread whenever the call meets a congested process
 */
public record Resend(
    CallKey key,
    long routingHash,
    RequestKind kind,
    long timeoutNs,
    Consumer<Outcome> listener,
    Runnable congestionListener) {}
