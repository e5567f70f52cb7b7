package org.branchgraph.core.api;

import static org.branchgraph.core.runtime.Failure.Kind.DENIED;

import org.branchgraph.core.catalog.Branch;

/** Whose token a call came with. For a partner, the user is the name that its mirrors go under. */
public record Caller(String user, Role role, long token) {
  /** The cluster's own jobs. */
  public static final Caller SYSTEM = new Caller("", Role.ADMIN, 0);

  /** Whoever can read this node's key. The entrance lets it make only a few calls. */
  public static final Caller NODE_KEY = new Caller("node key", Role.ADMIN, 0);

  /** What a token may do. */
  public enum Role {
    READER,
    WRITER,
    ADMIN,
    /** Another cluster, which may write its own mirrors and nothing else. */
    PARTNER;

    public boolean includes(Role needed) {
      return this == ADMIN || this == needed || (this == WRITER && needed == READER);
    }
  }

  public void require(Role needed) {
    if (!role.includes(needed)) {
      throw DENIED.because(
          "this needs a token with the role %s, and that of '%s' has %s; ask an admin for one"
              .formatted(needed, user, role));
    }
  }

  /** A branch without an owner is the admins'. */
  public void requireOwnerOf(Branch branch) {
    if (role != Role.ADMIN && !user.equals(branch.getOwner())) {
      throw DENIED.because(
          branch.getOwner().isEmpty()
              ? "on branch '%s' only an admin may do that".formatted(branch.getName())
              : "branch '%s' belongs to '%s', and only its owner or an admin may do that"
                  .formatted(branch.getName(), branch.getOwner()));
    }
  }

  public void requireWriterOf(Branch branch) {
    require(Role.WRITER);
    requireAdmittedBy(branch);
  }

  /** Whether the branch's protection, if it has any, lets this user in. */
  public boolean isAdmittedBy(Branch branch) {
    return branch.getWritersCount() == 0
        || equals(SYSTEM)
        || branch.getWritersList().contains(user);
  }

  public void requireAdmittedBy(Branch branch) {
    if (!isAdmittedBy(branch)) {
      throw DENIED.because(
          "branch '%s' is protected, and '%s' is not one of its writers; work on a fork of it"
              .formatted(branch.getName(), user));
    }
  }
}
