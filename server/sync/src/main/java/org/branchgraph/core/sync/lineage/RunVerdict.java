package org.branchgraph.core.sync.lineage;

import java.util.Comparator;
import java.util.List;
import org.branchgraph.api.Origins;
import org.branchgraph.api.Run;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.jspecify.annotations.Nullable;

/** What a partner can do with a run, given the copies that it has published. */
public sealed interface RunVerdict {
  /** There is nothing in it that the partner needs. */
  record Published() implements RunVerdict {}

  /** A hidden copy has it all, and the mirror is being brought up to that. */
  record Owed() implements RunVerdict {}

  /** The mirror's name belongs to something else. */
  record Clash(String reason) implements RunVerdict {}

  /** The mirror has moved past its base, and no copy holds that stamp so far. */
  record Overtaken(String reason) implements RunVerdict {}

  /** Its base is not there yet. */
  record Early() implements RunVerdict {}

  /** It goes on top of this copy. */
  record Extend(Copies.Held copy) implements RunVerdict {}

  /** It makes a new copy, forked from this one if it has a base. */
  record Found(Copies.@Nullable Held parent) implements RunVerdict {}

  /** Whether its chunks are worth keeping. */
  default boolean isWanted() {
    return !(this instanceof Published || this instanceof Owed || this instanceof Clash);
  }

  static RunVerdict on(CatalogView catalog, String origin, Run run) {
    String name = Runs.mirrorName(origin, run);
    Branch holder = Runs.isNamed(run) ? catalog.branchNamed(name) : null;
    Copies.Held mirror = holder == null ? null : Copies.at(catalog, holder.getId());
    if (holder != null && mirror == null) {
      return new Clash("'" + name + "' exists and is no mirror; delete it, or sync with --as");
    } else if (mirror != null && !mirror.yieldsTo(run.getBranch(), run.getPredecessorsList())) {
      return new Clash("'" + name + "' mirrors another cluster; delete it, or sync with --as");
    } else if (mirror != null && mirror.isAheadOf(catalog, run)) {
      return new Clash(ahead(name, mirror.last()));
    }
    List<Copies.Held> copies = Copies.bases(catalog, origin, run.getBranch());
    boolean behind = isBehind(mirror, run) && !Copies.isPrunedSince(catalog, origin, run);
    if (!behind && isSpare(run, copies) && !mayServeLaterSets(run, copies, mirror)) {
      return new Published();
    } else if (behind && copies.stream().anyMatch(each -> owes(each, run))) {
      return new Owed();
    } else if (!run.hasBase()) {
      return new Found(null);
    }
    boolean sameBranch = mirror != null && mirror.follows(run.getBranch());
    RunVerdict verdict = onBase(catalog, origin, run, sameBranch ? mirror : null);
    boolean baseMissing = verdict instanceof Early && Runs.continues(run);
    if (behind
        && baseMissing
        && mirror != null
        && sameBranch
        && mirror.last() > run.getBaseStamp()) {
      return new Overtaken(
          ("'%s' is at stamp %s, and does not hold this set's base %s; export again with"
                  + " --since %2$s")
              .formatted(name, mirror.last(), run.getBaseStamp()));
    }
    return verdict;
  }

  static String ahead(String mirror, long stamp) {
    return ("'%s' is at stamp %s, and may have commits that this source lost in a restore or a"
            + " revival; save what you need of it, and sync or export with --take-over")
        .formatted(mirror, stamp);
  }

  /** Whether nobody need wait for the run, even if the partner keeps it. */
  static boolean isOutdated(CatalogView catalog, String origin, Run run, Branch holder) {
    return !isBehind(Copies.at(catalog, holder.getId()), run)
        && isSpare(run, Copies.bases(catalog, origin, run.getBranch()));
  }

  private static boolean isBehind(Copies.@Nullable Held mirror, Run run) {
    return Runs.isNamed(run)
        && (mirror == null
            || mirror.isBefore(run.getBranch(), Runs.stamp(run), run.getMirroredAt()));
  }

  /**
   * Files that a newer set has overtaken may bring the stamps that a fork in other files starts
   * from. They have done their part if the mirror has had such stamps, and let them go.
   */
  private static boolean mayServeLaterSets(
      Run run, List<Copies.Held> copies, Copies.@Nullable Held mirror) {
    return !run.getDirect()
        && mirror != null
        && Runs.stamp(run) > mirror.copy().getDroppedUntil()
        && !haveAll(copies, run, run.getStopsList());
  }

  private static boolean haveAll(List<Copies.Held> copies, Run run, List<Long> stamps) {
    return stamps.stream()
        .allMatch(stop -> copies.stream().anyMatch(each -> each.hasFor(run, stop)));
  }

  private static RunVerdict onBase(
      CatalogView catalog, String origin, Run run, Copies.@Nullable Held mirror) {
    List<Copies.Held> bases =
        Copies.bases(
                catalog, Runs.continues(run) ? origin : Origins.ofParents(origin), run.getBase())
            .stream()
            .filter(each -> each.hasFor(run, run.getBaseStamp()))
            .sorted(Comparator.comparing(Copies.Held::isHidden))
            .toList();
    for (Copies.Held base : bases) {
      // A run that nobody asked for by name never moves a mirror.
      boolean mayMove =
          mirror == null
              ? base.isHidden() && base.copy().getOwedTo().isEmpty()
              : base.layer() == mirror.layer();
      if (mayMove && Runs.continues(run) && base.last() == run.getBaseStamp()) {
        return new Extend(base);
      }
    }
    return bases.isEmpty() ? new Early() : new Found(bases.getFirst());
  }

  /** Whether the forks that travel with it can do without it, given that the mirror can. */
  private static boolean isSpare(Run run, List<Copies.Held> copies) {
    List<Long> forkPoints =
        run.getStopsList().subList(0, run.getStopsCount() - (Runs.isNamed(run) ? 1 : 0));
    return (Runs.isNamed(run) && Runs.continues(run)) || haveAll(copies, run, forkPoints);
  }

  private static boolean owes(Copies.Held copy, Run run) {
    return !copy.copy().getOwedTo().isEmpty() && run.getStopsList().stream().allMatch(copy::has);
  }
}
