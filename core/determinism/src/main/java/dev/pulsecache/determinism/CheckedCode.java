package dev.pulsecache.determinism;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A function of the application whose runs need no tracking beyond the checks. Thread-safe. */
public final class CheckedCode {
  private final CodePolicy policy;
  private final @Nullable Violation entryViolation;
  private final Map<String, Violation> violationsByMember = new ConcurrentHashMap<>();

  /** Adds the organization of {@code function} to the {@link ApplicationCode}. */
  public CheckedCode(CodePolicy policy, Object function) {
    ApplicationCode.addOrganization(function.getClass());
    this.policy = policy;
    this.entryViolation = policy.checkEntryPoint(function, _ -> false);
  }

  /** Returns a run whose checks end at its first violation. */
  public CheckedRun createRun() {
    var run = new CheckedRun(policy);
    if (entryViolation != null) {
      run.reportViolation(entryViolation);
    }
    return run;
  }

  /** Returns true for the first violation of each member, so that it is logged once. */
  public boolean recordViolation(Violation violation) {
    return violationsByMember.putIfAbsent(violation.member(), violation) == null;
  }

  /** Returns the first recorded violation of each member. */
  public List<Violation> listViolations() {
    return List.copyOf(violationsByMember.values());
  }
}
