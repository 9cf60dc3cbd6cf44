package dev.pulsecache.determinism;

import dev.pulsecache.determinism.allowlist.Profile;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A call, a method reference, or a read of a library's field. Thread-safe. */
final class MemberUse {
  private record Verdict(CodePolicy policy, @Nullable Violation violation) {}

  private final Location location;
  private final Class<?> owner;
  private final Map<Profile, String> unlistedNames = new EnumMap<>(Profile.class);

  /** A process usually has one policy for reads, and one for writes. */
  private @Nullable Verdict lastVerdict;

  private @Nullable Verdict lastWriteVerdict;

  MemberUse(Location location, Class<?> owner, String name, String descriptor) {
    this.location = location;
    this.owner = owner;
    for (Profile profile : Profile.values()) {
      String unlisted = Allowlists.findUnlistedMember(profile, owner, name, descriptor);
      if (unlisted != null) {
        unlistedNames.put(profile, unlisted);
      }
    }
  }

  boolean isAlwaysPermitted() {
    return unlistedNames.isEmpty();
  }

  void checkCurrentRun() {
    CheckedRun run = CheckedRun.findCurrent();
    Violation violation = run == null ? null : findViolation(run.policy);
    if (run != null && violation != null) {
      run.reportViolation(violation);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Policies have no other equality.
  @Nullable Violation findViolation(CodePolicy policy) {
    Verdict verdict = policy.isForWrites ? lastWriteVerdict : lastVerdict;
    if (verdict == null || verdict.policy != policy) {
      verdict = new Verdict(policy, computeViolation(policy));
      if (policy.isForWrites) {
        lastWriteVerdict = verdict;
      } else {
        lastVerdict = verdict;
      }
    }
    return verdict.violation;
  }

  boolean isPermitted(CodePolicy policy) {
    return findUntrustedName(policy) == null;
  }

  private @Nullable String findUntrustedName(CodePolicy policy) {
    String member = unlistedNames.get(policy.profile);
    return member == null || policy.trustsMember(member) || policy.trustsLocation(location)
        ? null
        : member;
  }

  private @Nullable Violation computeViolation(CodePolicy policy) {
    String member = findUntrustedName(policy);
    if (member == null) {
      return null;
    }
    String failure = ApplicationCode.findFailure(owner);
    return new Violation(
        failure == null ? Violation.Kind.UNLISTED_CALL : Violation.Kind.UNCHECKED_CODE,
        member,
        "%s uses %s, %s. %s%s"
            .formatted(
                location.getMemberName(),
                member,
                failure == null
                    ? "which is not known to be deterministic or tracked"
                    : "whose class cannot be checked, because " + failure,
                location.describeDeclaration(policy.profile),
                // The JDK's deterministic members are listed, so any other reads an input
                // somewhere.
                member.startsWith("java.")
                    ? ""
                    : " To permit that member everywhere, add \"%s\" instead.".formatted(member)));
  }
}
