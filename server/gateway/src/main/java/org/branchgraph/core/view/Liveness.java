package org.branchgraph.core.view;

import static org.branchgraph.core.runtime.Failure.Kind.CUT_OFF;

import java.util.List;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.route.Router;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether this node's copy of the catalog is right that a branch lives.
 *
 * <p>A deletion, or a new use of the name, is acknowledged only when each replica of the branch has
 * applied the deletion or has fallen {@link #LEASE} behind it. So a replica that is fresher than
 * that is as good a witness as the catalog. Without a witness, only a node that the network cuts
 * off may go by its copy. After a boot, one of the catalog's voters beyond the cut is enough.
 */
public record Liveness(Rpc rpc, Catalog catalog, Clock clock, ViewReader reader) {
  /**
   * How far behind the clock a replica may be, and still serve a weak read that is not stale: the
   * promised 5 s, less the 3 s by which a commit's stamp may be ahead of the clock.
   */
  public static final long LEASE = 2 * Stamps.SECOND;

  private static final long REFRESH_MILLIS = 1000;
  private static final long REPLICA_MILLIS = 300;
  private static final List<Span> ANY_RECORD =
      List.of(Spans.entity(Keys.ROOT, Part.HEADER, Part.HEADER));

  /** The catalog with every change acknowledged so far, unless this node is cut off. */
  CatalogView current(Deadline deadline) {
    return isCutOff() ? catalog.view() : currentAbout(null, deadline);
  }

  /**
   * Brings this node's copy up to date, and returns 0. A node that is cut off returns how old its
   * copy may be, in milliseconds, unless the client has other nodes to ask.
   */
  long catchUp(boolean freshOnly, Deadline deadline) {
    for (int tries = 0; !isCutOff(); tries++) {
      try {
        catalog.refresh(deadline.halfWithin(REFRESH_MILLIS));
        return 0;
      } catch (Failure failure) {
        deadline.backOff(tries, failure);
      }
    }
    if (freshOnly) {
      throw CUT_OFF.because("this node is cut off from the catalog");
    }
    return catalog.ageMillis();
  }

  /** A catalog that is right about whether the branch lives, unless this node is cut off. */
  CatalogView currentAbout(@Nullable Branch branch, Deadline deadline) {
    Deadline patience = deadline.within(deadline.millisLeft() / 2);
    for (int tries = 0; ; tries++) {
      try {
        return catalog.refresh(deadline.halfWithin(REFRESH_MILLIS));
      } catch (Failure failure) {
        // A slow catalog is worth a wait, since it knows the rest of the branch's row too.
        boolean silent = !catalog.isInReach() || patience.passed();
        if (isCutOff() || (silent && branch != null && isWitnessed(branch, deadline))) {
          return catalog.view();
        }
        deadline.backOff(tries, failure);
      }
    }
  }

  /** As {@link #currentAbout}, but leaves the catalog's leader alone if it can. */
  CatalogView cheaplyAbout(Branch branch, Deadline deadline) {
    return isCutOff() || isWitnessed(branch, deadline)
        ? catalog.view()
        : currentAbout(branch, deadline);
  }

  /** Whether this node has nothing but an old copy to say that the branch lives. */
  boolean isInDoubt(Branch branch, Deadline deadline) {
    return isCutOff() && (branch.getMirror() || !isWitnessed(branch, deadline));
  }

  /** Whether a replica that has come as far as the stamp knows of the end of the branch's layer. */
  boolean isRetired(Branch branch, long stamp, String entity, Deadline deadline) {
    ScanSpec spec = View.layer(branch, stamp, true).spec(1, false).build();
    List<Span> header = List.of(Spans.entity(entity, Part.HEADER, Part.HEADER));
    return reader.layers().scan(spec, header, deadline, Router.Patience.PATIENT).retired();
  }

  private boolean isWitnessed(Branch branch, Deadline deadline) {
    try {
      clock.requireAgreed();
      long recent = clock.now() - LEASE;
      return !reader
          .layers()
          .getRecent(
              branch.getId(), recent, 0, ANY_RECORD, 1, false, deadline.halfWithin(REPLICA_MILLIS))
          .retired();
    } catch (Failure noAnswer) {
      return false;
    }
  }

  private boolean isCutOff() {
    Shard group = catalog.view().get(CatalogTable.CATALOG_GROUP, "0");
    if (group == null) {
      return true;
    }
    long reached =
        group.getMembersList().stream().filter(each -> rpc.reaches(each.getNode())).count();
    return 2 * reached <= group.getMembersCount()
        || (reached < group.getMembersCount() && catalog.awaitsVoter());
  }
}
