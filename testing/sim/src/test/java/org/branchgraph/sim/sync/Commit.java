package org.branchgraph.sim.sync;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A model of history as Git has it, which knows nothing of stamps, markers or pins. */
final class Commit {
  final Map<String, Long> facts;
  private final Set<Commit> ancestors = new HashSet<>();

  Commit(Map<String, Long> facts, Commit... parents) {
    this.facts = Map.copyOf(facts);
    ancestors.add(this);
    for (Commit parent : parents) {
      ancestors.addAll(parent.ancestors);
    }
  }

  boolean holds(Commit other) {
    return ancestors.contains(other);
  }

  /** The common ancestors that no other one holds. */
  List<Commit> basesWith(Commit other) {
    Set<Commit> common = Sets.intersection(ancestors, other.ancestors);
    return common.stream()
        .filter(
            each -> common.stream().noneMatch(later -> !later.equals(each) && later.holds(each)))
        .toList();
  }

  /** Several bases are merged into one, in which a conflict is a value that no branch has. */
  Commit virtualBaseWith(Commit other) {
    return basesWith(other).stream().reduce(Commit::mergedWith).orElseThrow();
  }

  private Commit mergedWith(Commit other) {
    Map<String, Long> base = virtualBaseWith(other).facts;
    Map<String, Long> merged = new HashMap<>(facts);
    other.facts.forEach(
        (fact, theirs) -> {
          if (!theirs.equals(base.get(fact)) && !theirs.equals(facts.get(fact))) {
            merged.put(fact, Objects.equals(facts.get(fact), base.get(fact)) ? theirs : -1L);
          }
        });
    return new Commit(merged, this, other);
  }
}
