package dev.pulsecache.bench.placement;

import java.util.List;

/** A source of load. */
sealed interface Flow {
  /** Returns what the corresponding flows of other instances have in common with this one. */
  List<String> listRoles();

  /** Measured in runs. */
  record HandlerRuns(ProcessId process) implements Flow {
    @Override
    public List<String> listRoles() {
      return List.of(process.role());
    }
  }

  /** Measured in seconds of CPU time. */
  record HandlerTime(ProcessId process) implements Flow {
    @Override
    public List<String> listRoles() {
      return List.of(process.role());
    }
  }

  /** Measured in messages with an answer. */
  record Exchanges(ProcessId caller, ProcessId callee) implements Flow {
    @Override
    public List<String> listRoles() {
      return List.of(caller.role(), callee.role());
    }
  }
}
