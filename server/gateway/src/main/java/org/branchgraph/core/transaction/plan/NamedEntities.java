package org.branchgraph.core.transaction.plan;

import static org.branchgraph.core.runtime.Failure.Kind.ALREADY_EXISTS;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.branchgraph.core.runtime.Failure;

/** The entities that a plan's edits name, and whether each must exist. */
final class NamedEntities {
  private final Map<String, Subject> byId = new LinkedHashMap<>(4);

  /** False for a preview on a snapshot that may be stale, where the commit will judge instead. */
  private final boolean binding;

  NamedEntities(boolean binding) {
    this.binding = binding;
  }

  /** In the order in which they were first named. */
  Collection<Subject> all() {
    return byId.values();
  }

  Subject of(String id) {
    return byId.computeIfAbsent(id, Subject::new);
  }

  /** Whether earlier edits have taken it to exist, and left that for the leader to check. */
  boolean isAssumedToExist(String id) {
    Subject subject = of(id);
    return Boolean.TRUE.equals(subject.expected) && Boolean.TRUE.equals(subject.exists);
  }

  /** Throws as the leader would, if earlier edits have assumed otherwise of what is stored. */
  void verify(String id, BooleanSupplier isStored) {
    Boolean expected = of(id).expected;
    if (expected != null && expected != isStored.getAsBoolean()) {
      throw refusal(id, expected);
    }
  }

  private static Failure refusal(String id, boolean mustExist) {
    return mustExist
        ? NOT_FOUND.because("there is no entity '" + id + "'; check the id, or create it")
        : ALREADY_EXISTS.because("the entity '" + id + "' exists already");
  }

  /** A read has shown whether it exists. */
  void see(String id, boolean exists) {
    if (binding) {
      Subject subject = of(id);
      Boolean assumed = subject.exists;
      subject.exists = exists;
      if (assumed != null && assumed && !exists) {
        throw refusal(id, true);
      }
    }
  }

  /** An edit needs it to exist, or not to. */
  void require(String id, boolean exists) {
    Subject subject = of(id);
    if (subject.exists == null) {
      subject.exists = exists;
      subject.expected = exists;
    } else if (subject.exists != exists && binding) {
      throw refusal(id, exists);
    }
  }
}
