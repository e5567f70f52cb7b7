package org.branchgraph.core.branch;

import static org.branchgraph.core.runtime.Failure.Kind.ALREADY_EXISTS;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.regex.Pattern;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NoBranch;
import org.branchgraph.core.graph.Limits;

/** What branches and tags may be called. */
public final class BranchNames {
  /** {@code @} parts a branch from a stamp on the command line. */
  private static final Pattern FORBIDDEN = Pattern.compile("[@\\p{Cc}\\uFFFF]|^\\s|\\s$");

  private BranchNames() {}

  public static void check(String what, String name) {
    Limits.checkName(what + " name", name);
    if (name.isEmpty()) {
      throw INVALID_ARGUMENT.because("a " + what + " needs a name");
    } else if (FORBIDDEN.matcher(name).find()) {
      throw INVALID_ARGUMENT.because(
          "a %s name may hold no '@' or control character, and may not start or end with a space"
              .formatted(what));
    }
  }

  /** The live branch with this name. */
  public static Branch require(CatalogView view, String name) {
    Branch branch = view.branchNamed(name);
    if (branch == null) {
      throw NoBranch.named(name);
    }
    return branch;
  }

  static void requireFree(CatalogView view, String name) {
    if (view.branchNamed(name) != null) {
      throw ALREADY_EXISTS.because(
          "the branch '" + name + "' exists already; delete it, or choose another name");
    }
  }
}
