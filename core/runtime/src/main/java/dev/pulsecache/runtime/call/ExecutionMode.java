package dev.pulsecache.runtime.call;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Rerun;
import org.jspecify.annotations.Nullable;

/** What a handler run may do, and where its reads get their answers. */
public sealed interface ExecutionMode {
  /** How reads use the caches. */
  enum CacheUse {
    /** They hit and fill this instance's cache. */
    ON(RequestKind.READ),
    /** They are tracked, but never answered from this instance's cache. */
    SHADOW(RequestKind.READ),
    /** They skip this instance's cache. Callees may use theirs. */
    OFF(RequestKind.READ_UNSAVED),
    /** They use no cache at any depth. */
    BYPASS(RequestKind.READ_UNCACHED);

    final RequestKind readKind;

    CacheUse(RequestKind readKind) {
      this.readKind = readKind;
    }

    public static CacheUse of(CacheMode mode) {
      return switch (mode) {
        case ON -> ON;
        case SHADOW -> SHADOW;
        case OFF -> OFF;
      };
    }
  }

  CacheUse cacheUse();

  /** Returns the mode of a read handler whose output will be compared with {@code expected}. */
  static ExecutionMode createRead(CacheUse cacheUse, @Nullable CachedResponse expected) {
    return cacheUse == CacheUse.BYPASS
        ? new Audit(expected == null ? 0 : expected.getRunCount())
        : new ReadOnly(cacheUse);
  }

  /** A read handler, whose result may be saved. */
  record ReadOnly(CacheUse cacheUse) implements ExecutionMode {}

  /**
   * A read handler whose output is compared with a cached one. See {@link AuditReads}.
   *
   * @param runCount the {@link CachedResponse#getRunCount} of that output, or 0 if it is not here
   */
  record Audit(int runCount) implements ExecutionMode {
    @Override
    public CacheUse cacheUse() {
      return CacheUse.BYPASS;
    }
  }

  /** A write handler, or code outside any handler. */
  record ReadWrite(CacheUse cacheUse) implements ExecutionMode {}

  /** R14: {@code rerun} is the only source of answers. No call is sent or looked up. */
  record EarlyCutoff(Rerun rerun) implements ExecutionMode {
    @Override
    public CacheUse cacheUse() {
      return CacheUse.BYPASS;
    }
  }
}
