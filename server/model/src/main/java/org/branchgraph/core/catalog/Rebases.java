package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.Int64Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.runtime.Failure;
import org.jspecify.annotations.Nullable;

/**
 * Finds the branch that a user means by a branch and a stamp. A rebase gives a name to a new fork,
 * whose own past is its parent's. So a stamp from before it is read on the branch that had the name
 * then, or is refused. The branches that have had a name in turn are its <em>line</em>, which users
 * see as one branch. Only this class follows a line.
 */
public final class Rebases {
  /** By the id of a branch that a rebase has frozen: a stamp up to which it keeps its name. */
  private static final CatalogTable<Int64Value> HANDOVERS =
      new CatalogTable<>("handover", Int64Value.parser());

  private Rebases() {}

  /** Must be stored before the stamp of the handover is chosen, which must lie above this one. */
  public static void beginHandover(Catalog.Update update, int branch, long stamp) {
    update.put(HANDOVERS, Integer.toString(branch), Int64Value.of(stamp));
  }

  public static void endHandover(Catalog.Update update, int branch) {
    if (update.get(HANDOVERS, Integer.toString(branch)) != null) {
      update.remove(HANDOVERS, Integer.toString(branch));
    }
  }

  /** Whether a rebase may yet give the branch's name to another, as of this stamp. */
  public static boolean isInDoubt(CatalogView catalog, int branch, long stamp) {
    return catalog.get(HANDOVERS, Integer.toString(branch)) instanceof Int64Value kept
        && stamp > kept.getValue();
  }

  public static Failure inDoubt(Branch branch) {
    return UNAVAILABLE.because("'" + branch.getName() + "' is being rebased; try again shortly");
  }

  /** The branch itself, unless a rebase had given its name to another by that stamp. */
  public static Branch successorAt(CatalogView catalog, Branch branch, long stamp) {
    Branch holder = liveOfLine(catalog, branch);
    if (holder == null) {
      return branch;
    }
    while (stamp < holder.getRebasedAt() && holder.getId() != branch.getId()) {
      holder = replacedBy(catalog, holder, stamp);
    }
    return holder.getRebasedAt() > branch.getRebasedAt() ? holder : branch;
  }

  /** The branch itself, or the one that rebases have put in its place; null if that is deleted. */
  private static @Nullable Branch liveOfLine(CatalogView catalog, Branch branch) {
    Branch named = catalog.branchNamed(branch.getName());
    return named != null && firstOfLine(named).equals(firstOfLine(branch)) ? named : null;
  }

  /** As {@link #liveOfLine} for its parent, even if a revival took that back, and so its name. */
  public static @Nullable Branch liveParent(CatalogView catalog, Branch fork) {
    Branch parent = catalog.branch(fork.getParent());
    if (parent == null) {
      return null;
    } else if (BranchStatus.of(parent).hasName() || parent.getRebasedAt() == 0) {
      return liveOfLine(catalog, parent);
    }
    String first = firstOfLine(parent);
    return catalog
        .branchesAfter("")
        .filter(each -> firstOfLine(each).equals(first))
        .findFirst()
        .orElse(null);
  }

  /** The branches, and all of their lines that are still stored. */
  public static List<Branch> lines(CatalogView catalog, List<Branch> branches) {
    Set<String> firsts = branches.stream().map(Rebases::firstOfLine).collect(Collectors.toSet());
    // After a restore, only their tags may tie them to their line.
    Set<Integer> tagged =
        branches.stream().flatMap(Rebases::tagHolders).collect(Collectors.toSet());
    return catalog
        .branches()
        .filter(each -> tagged.contains(each.getId()) || firsts.contains(firstOfLine(each)))
        .toList();
  }

  /** Tells the branches that live, or that users have deleted, from those that were replaced. */
  public static Predicate<Branch> lastOfTheirLines(CatalogView catalog) {
    Set<Integer> tagged = new HashSet<>();
    Map<String, Long> lastRebases = new HashMap<>();
    for (Branch heir :
        catalog.branches().filter(each -> BranchStatus.of(each).hasName()).toList()) {
      tagged.addAll(heir.getTagHoldersList());
      if (heir.getRebasedAt() != 0) {
        lastRebases.merge(firstOfLine(heir), heir.getRebasedAt(), Math::max);
      }
    }
    return branch ->
        !tagged.contains(branch.getId())
            && branch.getRebasedAt() >= lastRebases.getOrDefault(firstOfLine(branch), 0L);
  }

  /**
   * Gives another branch of the line all that belongs to the name, but for the former's own tags.
   */
  public static void passName(Catalog.Update update, Branch from, Branch.Builder to) {
    to.setName(from.getName())
        .setOwner(from.getOwner())
        .setDeletedAt(from.getDeletedAt())
        .clearWriters()
        .addAllWriters(from.getWritersList())
        .setExpiresAt(from.getExpiresAt())
        .setUnseenBeforeExpiry(from.getUnseenBeforeExpiry())
        .clearTagHolders();
    for (int id : from.getTagHoldersList()) {
      if (update.branch(id) instanceof Branch holder
          && holder.getRebasedAt() <= to.getRebasedAt()) {
        keepHolder(to, id);
      }
    }
    Retention.setOwn(update, to.getId(), Retention.own(update, from.getId()));
    Picked.note(update, to.getId(), Picked.until(update, from.getId()));
    BranchLabels.move(update, from.getId(), to.getId());
    MergeRules.handOn(update, from.getId(), to.getId());
  }

  /** The ids of the branches whose tags count as this one's, its own first. */
  public static Stream<Integer> tagHolders(BranchOrBuilder branch) {
    return Stream.concat(Stream.of(branch.getId()), branch.getTagHoldersList().stream());
  }

  /** Keeps a branch of the line stored for as long as this one is. Returns whether that is news. */
  public static boolean keepHolder(Branch.Builder branch, int holder) {
    boolean isNew = tagHolders(branch).noneMatch(id -> id == holder);
    if (isNew) {
      branch.addTagHolders(holder);
    }
    return isNew;
  }

  /** The same for a branch and all that rebases have put in its place. */
  public static String firstOfLine(Branch branch) {
    return branch.getRebasedFrom().isEmpty()
        ? BranchRef.of(branch).text()
        : branch.getRebasedFrom();
  }

  public static Branch holderOf(CatalogView catalog, Branch branch, long stamp) {
    for (int id : branch.getTagHoldersList()) {
      Branch tagged = catalog.branch(id);
      if (tagged != null && Pins.named(catalog, id).contains(stamp)) {
        return tagged;
      }
    }
    if (stamp <= 0) {
      return branch;
    }
    Branch holder = namedAt(catalog, branch, stamp);
    requireOwnPast(catalog, holder, stamp);
    return holder;
  }

  /** As {@link #holderOf}, but a fork also has the state just before a rebase that it inherits. */
  public static Branch holderToCompare(CatalogView catalog, Branch branch, long stamp) {
    Branch next = holderIfKept(catalog, branch, stamp + 1);
    Branch maker = next == null ? branch : Retention.makerOf(catalog, next, stamp + 1);
    return holderOf(catalog, maker.getRebasedAt() == stamp + 1 ? maker : branch, stamp);
  }

  /** The branch of the line, up to the given one, that had the name at the stamp. */
  public static Branch namedAt(CatalogView catalog, Branch branch, long stamp) {
    Branch holder = branch;
    while (isBeforeRebase(holder, stamp)) {
      holder = replacedBy(catalog, holder, stamp);
    }
    return holder;
  }

  /**
   * The parents whose commit of that stamp a rebase has brought to the branch, or to one that it
   * descends from; nearest first. At the stamp itself, the branch did not have that commit.
   */
  public static List<Branch> broughtFrom(CatalogView catalog, Branch branch, long stamp) {
    List<Branch> parents = new ArrayList<>();
    Branch child = branch;
    while (stamp <= child.getForkedAt()
        && catalog.branch(child.getParent()) instanceof Branch parent) {
      if (child.getRebasedAt() != 0) {
        parents.add(parent);
      }
      child = parent;
    }
    return parents;
  }

  /** Those of the line, up to the given one, that had the name after the stamp; oldest first. */
  public static List<Branch> namedAfter(CatalogView catalog, Branch branch, long stamp) {
    List<Branch> line = new ArrayList<>(List.of(branch));
    while (stamp < line.getLast().getRebasedAt() - 1 && isBeforeRebase(line.getLast(), stamp)) {
      line.add(replacedBy(catalog, line.getLast(), stamp));
    }
    return line.reversed();
  }

  /** As {@link #holderOf}; null where that refuses. */
  static @Nullable Branch holderIfKept(CatalogView catalog, Branch branch, long stamp) {
    try {
      return holderOf(catalog, branch, stamp);
    } catch (Failure expired) {
      return null;
    }
  }

  /**
   * Whether a stored fork was rebased onto this stamp of the branch, and shows its own past there.
   * Users then reach its fork point through the branch. This looks at every branch.
   */
  public static boolean showsForkPoint(CatalogView catalog, Branch branch, long stamp) {
    return catalog
        .branches()
        .anyMatch(
            fork ->
                fork.getParent() == branch.getId()
                    && fork.getForkedAt() == stamp
                    && !mayBeErased(fork, catalog)
                    && isBeforeRebase(fork, stamp));
  }

  /** Whether the name meant an earlier branch of the line at that stamp. */
  private static boolean isBeforeRebase(Branch branch, long stamp) {
    return stamp < branch.getRebasedAt()
        && !(branch.getForkPointIsOwn() && stamp == branch.getForkedAt());
  }

  /** The branch that had the name before this one; null if there is none, or it may be erased. */
  public static @Nullable Branch replacedIfKept(CatalogView catalog, Branch heir) {
    Branch replaced = replacedIfListed(catalog, heir);
    return replaced == null || mayBeErased(replaced, catalog) ? null : replaced;
  }

  private static @Nullable Branch replacedIfListed(CatalogView catalog, Branch heir) {
    BranchRef ref = BranchRef.parse(heir.getReplaces());
    return ref == null ? null : ref.in(catalog);
  }

  private static Branch replacedBy(CatalogView catalog, Branch heir, long stamp) {
    Branch replaced = replacedIfKept(catalog, heir);
    if (replaced == null) {
      throw EXPIRED.because(
          "stamp %s is from before '%s' was rebased, and its state of then is no longer kept; %s"
              .formatted(
                  stamp,
                  heir.getName(),
                  stamp == heir.getForkedAt()
                      ? "for its fork point, read or fork its parent at it"
                      : "choose a later one, or a tag"));
    }
    return replaced;
  }

  public static boolean mayBeErased(Branch branch, CatalogView catalog) {
    // A new cluster has no horizon yet.
    return Purges.covers(branch)
        || (BranchStatus.of(branch).isDeleted() && branch.getDeletedAt() < catalog.horizon());
  }

  /** Before it was forked, a branch shows its parent, whose name may have meant another then. */
  private static void requireOwnPast(CatalogView catalog, Branch branch, long stamp) {
    Branch each = branch;
    while (each != null && !Pins.hold(catalog, each.getId(), stamp)) {
      if (isBeforeRebase(each, stamp)) {
        throw EXPIRED.because(
            "stamp %s is from before '%s' was rebased, and '%s' was forked later; read '%2$s' at it"
                .formatted(stamp, each.getName(), branch.getName()));
      } else if (stamp > each.getForkedAt() || isPublished(each, stamp)) {
        return;
      } else if (each.getMirror()) {
        throw EXPIRED.because(
            "stamp %s is from before the source of '%s' was forked or rebased; a mirror has only the snapshots that a sync brought"
                .formatted(stamp, each.getName()));
      }
      each = catalog.branch(each.getParent());
    }
  }

  private static boolean isPublished(Branch branch, long stamp) {
    return branch.getPublishedList().stream().anyMatch(each -> each.getStamp() == stamp);
  }

  /** False if an earlier release has rebased it, which kept only the values that differed. */
  public static boolean knowsOwnValues(Branch branch) {
    return branch.getRebaseMergedAt() == 0 || branch.getRebaseKeptOwnValues();
  }
}
