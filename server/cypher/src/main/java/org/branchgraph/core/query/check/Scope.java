package org.branchgraph.core.query.check;

import java.util.Set;
import java.util.TreeSet;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.syntax.VariableNames;
import org.branchgraph.core.query.value.Type;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/** The variables that are visible at one place, with their types. Immutable. */
final class Scope {
  static final Scope EMPTY = new Scope(HashTreePMap.empty());

  private final PMap<String, Type> types;

  private Scope(PMap<String, Type> types) {
    this.types = types;
  }

  boolean has(String name) {
    return types.containsKey(name);
  }

  Set<String> names() {
    return new TreeSet<>(types.keySet());
  }

  Type typeOf(String name, Position at) {
    Type type = types.get(name);
    if (type == null) {
      throw at.error("the variable " + VariableNames.quote(name) + " is not defined here");
    }
    return type;
  }

  /** Hides any other of that name. */
  Scope with(String name, Type type) {
    return new Scope(types.plus(name, type));
  }

  Scope with(Scope others) {
    return new Scope(types.plusAll(others.types));
  }

  /** Refuses a name that is taken. */
  Scope declaring(String name, Type type, Position at) {
    if (has(name)) {
      throw at.error("the variable " + VariableNames.quote(name) + " is declared already");
    }
    return with(name, type);
  }
}
