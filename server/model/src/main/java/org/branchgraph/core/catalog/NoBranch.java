package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import org.branchgraph.core.runtime.Failure;

/** What a caller is told of a branch that the catalog does not have. */
public final class NoBranch {
  private NoBranch() {}

  public static Failure named(String name) {
    return BranchRef.parse(name) != null
        ? anyMore()
        : NOT_FOUND.because("there is no branch '" + name + "'; see `branchgraph branch list`");
  }

  /** For an id or a ref, which a caller can only have had from a branch that existed. */
  public static Failure anyMore() {
    return NOT_FOUND.because("the branch has been deleted");
  }
}
