package org.branchgraph.core.catalog;

/**
 * What kind of branch a row of the catalog is, and in what state. Both are derived from the row and
 * never stored, and every kind can be in every state.
 */
public record BranchStatus(Kind kind, State state) {
  /** Where a branch's commits come from, and whether users know of it. */
  public enum Kind {
    /** It takes this cluster's commits under a name. */
    NAMED,
    /** The same without a name, as a rebase's draft is. */
    UNNAMED,
    /**
     * A copy of a partner's branch. It is read at its published stamps, which are the partner's.
     */
    MIRROR,
    /** The same without a name, as one that is kept only for the mirrors of its forks. */
    HIDDEN_COPY,
    /** A layer for the records of a merge or sync that is under way. It is stored as a mirror. */
    SPOOL
  }

  /** An undeletion leads back from {@link #DELETED}, until the horizon has passed the deletion. */
  public enum State {
    LIVE,
    /** It lives, but a revival may have lost some of its commits. See {@link Quarantine}. */
    QUARANTINED,
    DELETED,
    /** Deleted, and due to be erased whatever the horizon. See {@link Purges}. */
    PURGED
  }

  public static BranchStatus of(BranchOrBuilder row) {
    return new BranchStatus(kindOf(row), stateOf(row));
  }

  private static Kind kindOf(BranchOrBuilder row) {
    if (!row.getName().isEmpty()) {
      return row.getMirror() ? Kind.MIRROR : Kind.NAMED;
    } else if (row.getMirror()) {
      return row.getEpoch() == 0 ? Kind.SPOOL : Kind.HIDDEN_COPY;
    }
    return Kind.UNNAMED;
  }

  private static State stateOf(BranchOrBuilder row) {
    if (row.getDeletedAt() != 0) {
      return Purges.covers(row) ? State.PURGED : State.DELETED;
    }
    return Quarantine.covers(row) ? State.QUARANTINED : State.LIVE;
  }

  public boolean isLive() {
    return switch (state) {
      case LIVE, QUARANTINED -> true;
      case DELETED, PURGED -> false;
    };
  }

  public boolean isDeleted() {
    return !isLive();
  }

  /** A deleted branch may keep its name, which then no longer finds it. */
  public boolean hasName() {
    return switch (kind) {
      case NAMED, MIRROR -> true;
      case UNNAMED, HIDDEN_COPY, SPOOL -> false;
    };
  }

  /** Whether its name finds it. */
  public boolean isListed() {
    return isLive() && hasName();
  }

  /** Whether it takes commits of this cluster, once any quarantine is lifted. */
  public boolean isWritable() {
    return isLive()
        && switch (kind) {
          case NAMED, UNNAMED -> true;
          case MIRROR, HIDDEN_COPY, SPOOL -> false;
        };
  }

  /** Whether the collector removes its garbage. What a revival has cut off may only look so. */
  public boolean isSwept() {
    return isWritable() && state != State.QUARANTINED;
  }
}
