package dev.pulsecache.determinism;

import dev.pulsecache.determinism.ValueInspector.Inspection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A function of the application whose runs need no tracking beyond the checks. Thread-safe. */
public final class CheckedCode {
  private final CodePolicy policy;
  private final Object function;
  private final Inspection functionInspection;
  private final Inspection signatureInspection;
  private final Map<String, Violation> violationsByMember = new ConcurrentHashMap<>();

  /**
   * Adds the organization of {@code function} to the {@link ApplicationCode}.
   *
   * @param signature the endpoint or table whose codecs run with {@code function}
   */
  public CheckedCode(CodePolicy policy, Object function, Object signature) {
    ApplicationCode.addOrganization(function.getClass());
    this.policy = policy;
    this.function = function;
    this.functionInspection = policy.inspectEntryPoint(function, _ -> false);
    this.signatureInspection = policy.inspectValue(signature, _ -> false);
  }

  /** Returns a run whose checks end at its first violation. */
  public CheckedRun createRun() {
    var run = new CheckedRun(policy);
    run.applyEntryPoint(function, functionInspection);
    run.applyEntryPoint(function, signatureInspection);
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
