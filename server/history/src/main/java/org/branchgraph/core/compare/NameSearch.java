package org.branchgraph.core.compare;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.branchgraph.api.Glob;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NoBranch;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.runtime.Deadline;

/** Finds the branches that one call's names and globs stand for, without holding up its lane. */
public final class NameSearch {
  private static final long COMPARISONS_MAX = 20_000_000;
  private static final long STEPS_PER_TURN = 1 << 19;

  private final CatalogView catalog;
  private final Deadline deadline;
  private final Supplier<List<Branch>> inOrder;
  private long steps;

  public NameSearch(CatalogView catalog, Deadline deadline) {
    this.catalog = catalog;
    this.deadline = deadline;
    inOrder = Suppliers.memoize(() -> catalog.branchesAfter("").toList());
  }

  List<Branch> match(List<String> patterns, boolean mirrors) {
    requireFeasible(patterns);
    Map<Integer, Branch> found = new LinkedHashMap<>();
    for (String pattern : patterns) {
      Branch exact = catalog.branchNamed(pattern);
      List<Branch> matches = exact != null ? List.of(exact) : matchGlob(pattern, mirrors);
      if (matches.isEmpty()) {
        throw NoBranch.named(pattern);
      }
      matches.forEach(branch -> found.putIfAbsent(branch.getId(), branch));
    }
    return List.copyOf(found.values());
  }

  /** For a job that nobody watches, where a name that hides a glob would go unnoticed. */
  public void requireUnambiguous(List<String> patterns) {
    for (String pattern : patterns) {
      if (catalog.branchNamed(pattern) != null
          && !new Glob(pattern).start().equals(pattern)
          && matchGlob(pattern, false).stream().anyMatch(each -> !each.getName().equals(pattern))) {
        throw INVALID_ARGUMENT.because(
            "the name of the branch '%s' is also a glob that matches others; delete it, or ask for it alone as '%s'"
                .formatted(pattern, pattern.replaceAll("[*?\\[]", "[$0]")));
      }
    }
  }

  /** A glob matches mirrors only if it has a slash. */
  public List<String> unmatched(List<String> globs) {
    requireFeasible(globs);
    return globs.stream().filter(glob -> matchGlob(glob, false).isEmpty()).toList();
  }

  public boolean anyMatches(List<String> globs, String name) {
    Limits.checkName("branch name", name);
    for (String glob : globs) {
      spend(glob, name);
      if (new Glob(glob).matches(name)) {
        return true;
      }
    }
    return false;
  }

  private void requireFeasible(List<String> patterns) {
    long comparisons = 0;
    for (String pattern : patterns) {
      Limits.checkName("branch name", pattern);
      spend(pattern, pattern);
      comparisons +=
          catalog.branchNamed(pattern) != null ? 0 : candidates(new Glob(pattern)).size();
      if (comparisons > COMPARISONS_MAX) {
        throw INVALID_ARGUMENT.because(
            "these globs would take over 20 million comparisons with names; give fewer, or start each with more of the name");
      }
    }
  }

  private List<Branch> matchGlob(String pattern, boolean mirrors) {
    Glob glob = new Glob(pattern);
    boolean mirrorsToo = mirrors || pattern.contains("/");
    List<Branch> matches = new ArrayList<>();
    for (Branch branch : candidates(glob)) {
      spend(pattern, branch.getName());
      if ((mirrorsToo || !branch.getMirror()) && glob.matches(branch.getName())) {
        matches.add(branch);
      }
    }
    return matches;
  }

  private List<Branch> candidates(Glob glob) {
    return inOrder
        .get()
        .subList(placeOf(glob.start()), placeOf(glob.start() + Character.MAX_VALUE));
  }

  private int placeOf(String name) {
    int found = Collections.binarySearch(Lists.transform(inOrder.get(), Branch::getName), name);
    return found < 0 ? -found - 1 : found;
  }

  /** Counts the most that a comparison can take, and now and then gives way. */
  private void spend(String pattern, String name) {
    steps += (long) pattern.length() * name.length();
    if (steps >= STEPS_PER_TURN) {
      steps = 0;
      deadline.lane().sleep(0);
      if (deadline.passed() || deadline.abandoned().getAsBoolean()) {
        throw UNAVAILABLE.because("matching the globs takes longer than the timeout; give fewer");
      }
    }
  }
}
