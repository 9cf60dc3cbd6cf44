package dev.pulsecache.workload.expression;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The names that an expression may use while it is parsed. Every declaration gets a new slot, so a
 * slot has one defining step or loop.
 */
public final class Scope {
  private final @Nullable Scope parent;
  private final Map<String, Expression> names = new HashMap<>();
  private int slotCount;

  /** Creates a root scope in which {@code constants} are replaced by their values. */
  public Scope(Map<String, Long> constants) {
    parent = null;
    constants.forEach((name, value) -> names.put(name, new Expression.Constant(Value.of(value))));
  }

  private Scope(Scope parent) {
    this.parent = parent;
  }

  /** Returns a scope that shares this one's slots and whose declarations this one does not see. */
  public Scope createChild() {
    return new Scope(this);
  }

  /** Binds {@code name} to a new slot and returns the slot. */
  public int declareVariable(String name) {
    int slot = getRoot().slotCount++;
    names.put(name, new Expression.Variable(name, slot));
    return slot;
  }

  /** Makes the declarations of {@code child} visible here. */
  public void importVariables(Scope child) {
    names.putAll(child.names);
  }

  /** Returns the size of the {@link Bindings} that all expressions parsed so far need. */
  public int getSlotCount() {
    return getRoot().slotCount;
  }

  Expression resolveName(String name) {
    Expression expression = names.get(name);
    if (expression != null) {
      return expression;
    }
    if (parent == null) {
      throw new IllegalArgumentException("unknown name " + name);
    }
    return parent.resolveName(name);
  }

  private Scope getRoot() {
    return parent == null ? this : parent.getRoot();
  }
}
