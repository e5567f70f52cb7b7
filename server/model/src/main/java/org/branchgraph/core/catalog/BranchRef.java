package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A branch's identity. Names and ids are both used again, but never an id with its generation.
 *
 * @param generation 0 stands for whichever branch has the id now, for the cluster's own jobs
 */
public record BranchRef(int id, long generation) {
  /** No branch's name holds an {@code @}. */
  private static final Pattern TEXT =
      Pattern.compile("@([0-9a-f]{1,8})\\.([1-9a-f][0-9a-f]{0,14})");

  public static BranchRef of(Branch branch) {
    return new BranchRef(branch.getId(), branch.getCreatedIn() + 1);
  }

  /** The branch that a client's request names. */
  public static BranchRef requested(int id, long generation) {
    if (generation == 0) {
      throw INVALID_ARGUMENT.because(
          "the request names a branch without its generation; upgrade the client");
    }
    return new BranchRef(id, generation);
  }

  /** The reverse of {@link #text}; null for a name. */
  public static @Nullable BranchRef parse(String text) {
    Matcher parts = TEXT.matcher(text);
    return parts.matches()
        ? new BranchRef(
            Integer.parseUnsignedInt(parts.group(1), 16), Long.parseLong(parts.group(2), 16))
        : null;
  }

  public String text() {
    return "@" + Integer.toHexString(id) + "." + Long.toHexString(generation);
  }

  /** The branch, deleted or not. */
  public @Nullable Branch in(CatalogView catalog) {
    Branch branch = catalog.branch(id);
    return branch != null && (generation == 0 || equals(of(branch))) ? branch : null;
  }
}
