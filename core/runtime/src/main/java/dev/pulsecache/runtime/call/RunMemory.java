package dev.pulsecache.runtime.call;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.manager.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the bytes and decoded values of one handler run against the {@link ResponseBudget}, until
 * {@link #releaseExcept}. A {@code charge} method throws {@link ServiceException} if they do not
 * fit. Thread-safe.
 */
public final class RunMemory {
  /** Null for calls that belong to no handler, whose scope may never be closed. */
  private final ResponseBudget.@Nullable Account account;

  private final Runnable refusalListener;

  /** The accounts of shared values. It grows under the scope's lock, until the scope is closed. */
  private final List<ResponseBudget.Account> heldAccounts = new ArrayList<>();

  @GuardedBy("this")
  private long pageBytes;

  /** Counts the requests of the calls that outlast the run. Event loop only. */
  private ResponseBudget.@Nullable Account pendingCallAccount;

  RunMemory(ResponseBudget.@Nullable Account account, Runnable refusalListener) {
    this.account = account;
    this.refusalListener = refusalListener;
  }

  boolean isLimited() {
    return account != null;
  }

  /** Returns null if {@code byteCount} more bytes fit, or else the failure to report. */
  public @Nullable Outcome tryCharge(long byteCount) {
    return account == null ? null : account.tryCharge(byteCount);
  }

  void chargeBytes(String sourceName, long byteCount) {
    throwIfRefused(sourceName, tryCharge(byteCount));
  }

  /** Counts memory that cannot be refused or, if {@code byteCount} is negative, is free again. */
  void addBytes(long byteCount) {
    if (account != null) {
      account.addBytes(byteCount);
    }
  }

  /** Counts a value that other runs may hold too. Call it under the scope's lock. */
  void chargeSharedValue(String sourceName, DecodedValue value) {
    if (account != null) {
      throwIfRefused(sourceName, value.tryRetain(account.share, heldAccounts));
    }
  }

  /** Returns the value that {@code decoder} makes of {@code body}, and counts it. */
  public <R> R decodeCharged(String sourceName, byte[] body, Supplier<R> decoder) {
    R value = decodeReserved(sourceName, body, decoder);
    if (account != null) {
      chargeBytes(sourceName, boundValueBytes(account, value, body.length));
    }
    return value;
  }

  /** Keeps many threads from decoding at once what would not fit afterwards. */
  <R> R decodeReserved(String sourceName, byte[] body, Supplier<R> decoder) {
    if (account == null) {
      return decoder.get();
    }
    long reservedBytes = Math.min(ValueSize.estimateBytes(body), account.getMaxEstimateBytes());
    chargeBytes(sourceName, reservedBytes);
    try {
      return decoder.get();
    } finally {
      account.addBytes(-reservedBytes);
    }
  }

  /**
   * Counts a scan or one of its pages. A handler that reads many has usually dropped the earlier
   * ones, so together they count only up to a limit, or as much as the largest.
   */
  public void chargePage(String sourceName, Object page, long encodedLength) {
    if (account != null) {
      long byteCount = ValueSize.measureBytes(page, encodedLength);
      synchronized (this) {
        long totalBytes =
            Math.max(byteCount, Math.min(pageBytes + byteCount, account.getMaxPageBytes()));
        chargeBytes(sourceName, Math.max(0, totalBytes - pageBytes));
        pageBytes = Math.max(pageBytes, totalBytes);
      }
    }
  }

  /** Counts the decoded result of a write, which cannot be refused. */
  void addValue(@Nullable Object value, long encodedLength) {
    if (account != null) {
      account.addBytes(boundValueBytes(account, value, encodedLength));
    }
  }

  /** Measuring visits every object, so it is done only where the precision can matter. */
  private static long boundValueBytes(
      ResponseBudget.Account account, @Nullable Object value, long encodedLength) {
    long maxBytes = ValueSize.getMaxBytes(encodedLength);
    return account.hasRoomForBound(maxBytes)
        ? maxBytes
        : ValueSize.measureBytes(value, encodedLength);
  }

  /** Returns the run's share of the budget, except for the requests of its pending calls. */
  void releaseExcept(long pendingCallBytes) {
    if (account != null) {
      account.release();
      heldAccounts.forEach(ResponseBudget.Account::release);
      heldAccounts.clear();
      if (pendingCallBytes > 0) {
        pendingCallAccount = account.share.openAccount();
        pendingCallAccount.addBytes(pendingCallBytes);
      }
    }
  }

  /** Has an effect only after {@link #releaseExcept}. An account of no bytes needs no release. */
  void releasePendingCall(long byteCount) {
    if (pendingCallAccount != null) {
      pendingCallAccount.addBytes(-byteCount);
    }
  }

  private void throwIfRefused(String sourceName, @Nullable Outcome refusal) {
    if (refusal != null) {
      refusalListener.run();
      throw Failures.toException(sourceName, refusal.status(), refusal.body());
    }
  }
}
