package dev.pulsecache.runtime.handler;

import dev.pulsecache.api.Handler;
import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.determinism.CheckedRun;
import dev.pulsecache.determinism.CodePolicy;
import dev.pulsecache.determinism.RunListener;
import dev.pulsecache.determinism.Violation;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An application's write handler. Code that the checks cannot follow may change an outside system,
 * so a failure after such code is reported as an unknown outcome, and not as one without an effect.
 */
public final class CheckedWriteHandler<Q, R> implements Handler<HandlerContext, Q, R> {
  /** Clocks and random numbers keep a read from being cached, but have no effect. */
  private static final Pattern MEMBER_WITHOUT_EFFECT =
      Pattern.compile(
          "java\\.(time\\.\\w+\\.now|lang\\.System\\.(currentTimeMillis|nanoTime)|util\\.Date\\.new"
              + "|util\\.UUID\\.randomUUID|lang\\.Math\\.random"
              + "|(time\\.Clock|util\\.Random|security\\.SecureRandom|util\\.concurrent\\.ThreadLocalRandom)\\.\\w+)");

  private final CodePolicy policy;
  private final Handler<? super HandlerContext, Q, R> delegate;

  public CheckedWriteHandler(CodePolicy policy, Handler<? super HandlerContext, Q, R> delegate) {
    ApplicationCode.addOrganization(delegate.getClass());
    this.policy = policy;
    this.delegate = delegate;
  }

  @Override
  public R handle(HandlerContext context, Q request) throws Exception {
    return new Run(context).handleRequest(request);
  }

  /** Returns null unless {@code handler} is of this class. */
  @SuppressWarnings("unchecked") // Q and R are those of the handler.
  static <Q, R> CheckedWriteHandler<Q, R>.@Nullable Run createRun(
      Handler<?, Q, R> handler, HandlerContext context) {
    return handler instanceof CheckedWriteHandler<?, ?>
        ? ((CheckedWriteHandler<Q, R>) handler).new Run(context)
        : null;
  }

  /** One execution. Confined to the handler's thread. */
  final class Run implements RunListener {
    private final CheckedRun run = new CheckedRun(policy, this);
    private final HandlerContext context;
    private boolean hasStarted;

    private Run(HandlerContext context) {
      this.context = context;
    }

    /** Makes the request's objects the run's own, so that their fields are not shared. */
    Q decodeRequest(Supplier<Q> decoder) {
      try (var _ = run.enter()) {
        return decoder.get();
      }
    }

    R handleRequest(Q request) throws Exception {
      hasStarted = true;
      run.checkEntryPoint(delegate);
      try (var _ = run.enter()) {
        return delegate.handle(context, request);
      }
    }

    @Override
    public void handleViolation(Violation violation) {
      if (hasStarted && !MEMBER_WITHOUT_EFFECT.matcher(violation.member()).matches()) {
        run.stopChecks();
        context.markUncacheable();
      }
    }
  }
}
