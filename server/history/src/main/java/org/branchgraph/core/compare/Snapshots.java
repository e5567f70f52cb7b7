package org.branchgraph.core.compare;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NoBranch;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/** Finds the snapshots that long jobs read, and makes sure that they stay whole while read. */
public final class Snapshots {
  private static final int PATTERNS_MAX = 100_000;

  /** What callers hold of the heap for each branch, while its shards are asked for a stamp. */
  private static final int BYTES_PER_MATCH = 512;

  /** Whole lists would add up to the square of a chain's length. */
  private static final int ANCESTORS_REPEATED_MAX = 16;

  private final Catalog catalog;
  private final Views views;
  private @Nullable Retained retained;
  private long retainedVersion;
  private @Nullable ShardWitnesses witnesses;

  public Snapshots(Catalog catalog, Views views) {
    this.catalog = catalog;
    this.views = views;
  }

  /** For work that changes nothing, and so can do with the shards' word for the catalog's. */
  public Snapshots onlyToRead(Router router) {
    witnesses = new ShardWitnesses(catalog, router);
    return this;
  }

  private CatalogView currentAbout(List<Integer> branches, Deadline deadline) {
    return witnesses == null
        ? catalog.refresh(deadline)
        : witnesses.currentAbout(branches, deadline);
  }

  /** The branch with this id, even if deleted: its forks may need it. */
  public static Branch branch(CatalogView catalog, int id) {
    Branch branch = catalog.branch(id);
    if (branch == null) {
      throw NoBranch.anyMore();
    }
    return branch;
  }

  /**
   * Without the layers that were still empty, and exempt from the horizon: see {@link #reading}.
   */
  public static View view(CatalogView catalog, Branch branch, long stamp) {
    return new View(
        View.of(catalog, readableAt(branch, stamp), stamp, true).layers().stream()
            .filter(layer -> !layer.isUnborn())
            .toList());
  }

  private static Branch readableAt(Branch branch, long stamp) {
    if (!branch.getMirror() || branch.getPublishedCount() == 0) {
      return branch;
    }
    // A fork can outlive its stamp's place in the list. A later barrier serves as well.
    Published pinned = branch.getPublishedList().getLast().toBuilder().setStamp(stamp).build();
    return branch.toBuilder().addPublished(pinned).build();
  }

  public static View view(CatalogView catalog, Snapshot snapshot) {
    return view(catalog, branch(catalog, snapshot.getBranch()), snapshot.getStamp());
  }

  /** What the branch started as. */
  public static View inherited(CatalogView catalog, Branch branch) {
    return branch.getParent() == 0 ? ViewDiff.NOTHING : view(catalog, branch, branch.getForkedAt());
  }

  /** The first layer of the snapshot's view, which costs no walk down the rest. */
  public static @Nullable Layer top(CatalogView catalog, Snapshot snapshot) {
    Branch branch = branch(catalog, snapshot.getBranch());
    long stamp = snapshot.getStamp();
    Layer own = View.layer(readableAt(branch, stamp), stamp, true);
    return own.isUnborn() ? firstBelow(catalog, branch, stamp) : own;
  }

  /** The first layer of {@link #inherited}. */
  public static @Nullable Layer origin(CatalogView catalog, Branch branch) {
    return firstBelow(catalog, branch, branch.getForkedAt());
  }

  private static @Nullable Layer firstBelow(CatalogView catalog, Branch branch, long stamp) {
    long seen = stamp;
    for (Branch child = branch; child.getParent() != 0; ) {
      Branch parent = branch(catalog, child.getParent());
      Layer layer = View.below(child, parent, seen, true);
      if (!layer.isUnborn()) {
        return layer;
      }
      seen = layer.stamp();
      child = parent;
    }
    return null;
  }

  public static Snapshot of(int branch, long stamp) {
    return Snapshot.newBuilder().setBranch(branch).setStamp(stamp).build();
  }

  public static long lastPublished(Branch mirror) {
    return mirror.getPublishedList().getLast().getStamp();
  }

  static String describe(Branch branch, long stamp) {
    return (BranchStatus.of(branch).hasName() ? branch.getName() : "layer " + branch.getId())
        + "@"
        + stamp;
  }

  /**
   * The live branches that the names and globs stand for, each once.
   *
   * @param mirrors whether a glob with no slash matches mirrors
   */
  public List<Branch> match(List<String> patterns, boolean mirrors, Deadline deadline) {
    if (patterns.isEmpty() || patterns.size() > PATTERNS_MAX) {
      throw INVALID_ARGUMENT.because("name from 1 to 100,000 branches, or use a glob such as '*'");
    }
    List<Integer> named =
        patterns.stream()
            .map(catalog.view()::branchNamed)
            .filter(Objects::nonNull)
            .map(Branch::getId)
            .toList();
    // Only the catalog knows all that a glob matches.
    CatalogView current =
        currentAbout(named.size() == patterns.size() ? named : List.of(), deadline);
    List<Branch> matched = new NameSearch(current, deadline).match(patterns, mirrors);
    deadline.account().reserve((long) matched.size() * BYTES_PER_MATCH, deadline);
    return matched;
  }

  /**
   * Takes the branches that undecided loads hold as they were before, which is as they still are.
   * The catalog must be newer than the snapshots.
   */
  public static List<NamedSnapshot> beforeLoads(CatalogView catalog, List<NamedSnapshot> latest) {
    List<NamedSnapshot> readable = new ArrayList<>();
    for (NamedSnapshot each : latest) {
      NamedSnapshot.Builder named = each.toBuilder();
      Branch branch = branch(catalog, each.getSnapshot().getBranch());
      if (branch.getLoading() && branch.getReadableUntil() != 0) {
        named
            .getSnapshotBuilder()
            .setStamp(Math.min(branch.getReadableUntil(), each.getSnapshot().getStamp()));
      }
      readable.add(named.build());
    }
    return readable;
  }

  /** One stamp for all but mirrors, with every commit acknowledged before the call. */
  public List<NamedSnapshot> latest(List<Branch> branches, Deadline deadline) {
    List<Branch> writable = branches.stream().filter(branch -> !branch.getMirror()).toList();
    branches.forEach(branch -> views.requireWhole(branch, Long.MAX_VALUE, deadline));
    long stamp = writable.isEmpty() ? 0 : views.barrier(writable, deadline);
    if (stamp != 0) {
      // A rebase that this does not show will hand over above the stamp.
      currentAbout(Lists.transform(writable, Branch::getId), deadline);
    }
    List<NamedSnapshot> found = new ArrayList<>();
    List<Branch> heirs = new ArrayList<>();
    for (Branch branch : branches) {
      Branch holder = successorAt(branch, stamp, deadline);
      found.add(named(holder, branch.getMirror() ? lastPublished(branch) : stamp));
      if (holder.getId() != branch.getId()) {
        heirs.add(holder);
      }
    }
    for (int tries = 0; !heirs.isEmpty() && views.barrier(heirs, deadline) < stamp; tries++) {
      deadline.backOff(tries, Rebases.inDoubt(heirs.getFirst()));
    }
    return found;
  }

  /** Waits for a rebase that may yet hand the name over as of that stamp. */
  private Branch successorAt(Branch branch, long stamp, Deadline deadline) {
    if (branch.getMirror()) {
      return branch;
    }
    for (int tries = 0; ; tries++) {
      CatalogView current = catalog.view();
      Branch holder = Rebases.successorAt(current, branch, stamp);
      if (!Rebases.isInDoubt(current, holder.getId(), stamp)) {
        return holder;
      }
      deadline.backOff(tries, Rebases.inDoubt(branch));
      catalog.refresh(deadline);
    }
  }

  public Snapshot at(Branch branch, long stamp, Deadline deadline) {
    return at(List.of(branch), stamp, deadline).getFirst().getSnapshot();
  }

  /** At a stamp that a user gave. */
  public List<NamedSnapshot> at(List<Branch> branches, long stamp, Deadline deadline) {
    List<NamedSnapshot> found = new ArrayList<>();
    for (Branch branch : branches) {
      // Each walks down all its ancestors.
      deadline.giveWay("looking up the branches");
      Branch heir = successorAt(branch, stamp, deadline);
      Branch holder = Rebases.holderToCompare(catalog.view(), heir, stamp);
      views.at(holder, stamp, deadline);
      found.add(named(holder, stamp).toBuilder().setName(branch.getName()).build());
    }
    return found;
  }

  /** A stamp by which a replica has applied all that the branches' shards have logged so far. */
  public long settle(List<Branch> branches, Deadline deadline) {
    return views.barrier(branches, deadline);
  }

  /**
   * Runs work that reads the snapshots. The horizon only rises and a lost pin does not come back,
   * so if they are still retained afterwards, pruning took nothing from under the work.
   */
  public <T> T reading(List<Snapshot> read, Deadline deadline, Function<CatalogView, T> work) {
    CatalogView catalogView = catalog.view();
    if (firstLost(catalogView, read) != null) {
      catalogView = requireRetained(read, deadline);
    }
    for (Snapshot snapshot : read) {
      Branch branch = branch(catalogView, snapshot.getBranch());
      if (!branch.getMirror()) {
        views.requirePast(snapshot.getStamp());
      }
      views.checkMirrors(branch, snapshot.getStamp(), deadline);
    }
    T result = work.apply(catalogView);
    requireRetained(read, deadline);
    return result;
  }

  private CatalogView requireRetained(List<Snapshot> read, Deadline deadline) {
    CatalogView catalogView = currentAbout(Lists.transform(read, Snapshot::getBranch), deadline);
    Snapshot lost = firstLost(catalogView, read);
    if (lost != null) {
      throw EXPIRED.because(
          describe(branch(catalogView, lost.getBranch()), lost.getStamp())
              + " is past retention; a tag keeps a stamp for longer");
    }
    for (Snapshot each : read) {
      Branch branch = branch(catalogView, each.getBranch());
      if (!Quarantine.isAcceptedWithFork(catalogView, branch, each.getStamp())) {
        Quarantine.requireWhole(branch, each.getStamp());
      }
    }
    return catalogView;
  }

  private @Nullable Snapshot firstLost(CatalogView catalog, List<Snapshot> read) {
    if (retained == null || retainedVersion != catalog.version()) {
      retained = new Retained(catalog);
      retainedVersion = catalog.version();
    }
    for (Snapshot snapshot : read) {
      Branch branch = catalog.branch(snapshot.getBranch());
      long stamp = snapshot.getStamp();
      if (branch == null
          || !(retained.holds(branch, stamp) || retained.holdsForDeletedFork(branch, stamp))) {
        return snapshot;
      }
    }
    return null;
  }

  /** Fills in the snapshots' ancestors. A long list ends at one that an earlier list has. */
  public List<NamedSnapshot> withAncestors(List<NamedSnapshot> snapshots) {
    CatalogView catalogView = catalog.view();
    Set<Snapshot> listed = new HashSet<>();
    List<NamedSnapshot> filled = new ArrayList<>();
    for (NamedSnapshot each : snapshots) {
      NamedSnapshot.Builder named = each.toBuilder();
      for (Snapshot last = each.getSnapshot(); ; ) {
        Layer next =
            firstBelow(catalogView, branch(catalogView, last.getBranch()), last.getStamp());
        if (next == null) {
          break;
        }
        last = of(next.id(), next.stamp());
        named.addAncestors(last);
        if (!listed.add(last) && named.getAncestorsCount() >= ANCESTORS_REPEATED_MAX) {
          break;
        }
      }
      filled.add(named.build());
    }
    return filled;
  }

  private static NamedSnapshot named(Branch branch, long stamp) {
    return NamedSnapshot.newBuilder()
        .setName(branch.getName())
        .setSnapshot(of(branch.getId(), stamp))
        .build();
  }
}
