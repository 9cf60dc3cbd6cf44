package dev.pulsecache.runtime.handler;

import dev.pulsecache.api.Handler;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.determinism.ApplicationCode;
import dev.pulsecache.determinism.CheckedRun;
import dev.pulsecache.determinism.CodePolicy;
import dev.pulsecache.determinism.RunListener;
import dev.pulsecache.determinism.Violation;
import java.util.regex.Pattern;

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
    CheckedRun run = new EffectDetector(context).run;
    run.checkEntryPoint(delegate);
    try (var _ = run.enter()) {
      return delegate.handle(context, request);
    }
  }

  private final class EffectDetector implements RunListener {
    final CheckedRun run = new CheckedRun(policy, this);
    private final WriteContext context;

    EffectDetector(WriteContext context) {
      this.context = context;
    }

    @Override
    public void handleViolation(Violation violation) {
      if (!MEMBER_WITHOUT_EFFECT.matcher(violation.member()).matches()) {
        run.stopChecks();
        context.markUncacheable();
      }
    }
  }
}
