package org.branchgraph.core.sync.lineage;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.api.HeldBranch;
import org.branchgraph.api.Holdings;
import org.branchgraph.api.Run;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.UnfinishedRun;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClientChange;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.PlanPins;
import org.branchgraph.core.catalog.Revoked;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Limits;

/**
 * The stamps that a source keeps readable for one partner, or for files: each run's last stamp,
 * which is the next run's base, its other stamps while it is under way, and those that the partner
 * has forked or merged, which are bases when its work comes back.
 */
public final class SyncPins {
  private static final String OWNER = Pins.SYNC;
  private static final String FILES = "files/";
  private static final String RESTORED = "restored/";
  private static final String BASE = "base/";
  private static final String STOP = "stop/";

  /** For files, in place of {@link #BASE}, under which release 0.2.0 mixed the two. */
  private static final String EXPORT = "export/";

  private static final String BACKUP = "backup/";

  /** Nothing says which exports were applied, or by how many partners. */
  private static final int EXPORTS_KEPT = 4;

  /** So that a command that fails again and again cannot fill the catalog. */
  private static final int PLANS_RUNNING_MAX = 32;

  /** An update takes over a KiB of every member's heap for each row that it changes. */
  private static final int RELEASED_AT_ONCE = 5000;

  private final Catalog.Update update;
  private final Caller caller;
  private final Holdings holdings;
  private final String infix;

  /** Holdings of no cluster stand for files. */
  public SyncPins(Catalog.Update update, Caller caller, Holdings holdings) {
    Revoked.guardAgainst(update, caller.token());
    this.caller = caller;
    this.update = update;
    this.holdings = holdings;
    Limits.checkName("origin", holdings.getOrigin());
    infix = OWNER + (isForFiles() ? FILES : partnerId(holdings) + "/");
  }

  static String partnerId(Holdings holdings) {
    return Long.toHexString(holdings.getCluster()) + "." + holdings.getOrigin();
  }

  public static boolean everSent(CatalogView catalog, Branch branch) {
    return !catalog.rows(CatalogTable.PINS, branch.getId() + OWNER).isEmpty();
  }

  /** Where the last exports of all branches ended. */
  public static List<Snapshot> exported(CatalogView catalog) {
    return catalog.rows(CatalogTable.PINS, "").entrySet().stream()
        .filter(row -> Pins.isOwnedBy(row.getKey(), OWNER + FILES + EXPORT))
        .map(row -> Snapshots.of(row.getValue().getBranch(), row.getValue().getStamp()))
        .filter(end -> catalog.branch(end.getBranch()) != null)
        .toList();
  }

  /** Whether a run of the branch has ended at the stamp. A mirror's backups have its stamps too. */
  static boolean holdAsLastStop(CatalogView catalog, Branch branch, long stamp) {
    return catalog.rows(CatalogTable.PINS, branch.getId() + OWNER).entrySet().stream()
        .filter(row -> !branch.getMirror() || Pins.isForPartner(row.getKey()))
        .anyMatch(row -> row.getValue().getStamp() == stamp && !kind(row.getKey()).equals(STOP));
  }

  private static String kind(String key) {
    int end = key.lastIndexOf('/');
    return key.substring(key.lastIndexOf('/', end - 1) + 1, end + 1);
  }

  /** The original may have gone on, and then its partners' forks last agree with it here. */
  public static void pinRestored(Catalog.Update update, int branch, long stamp) {
    update.put(CatalogTable.PINS, restoredKey(branch, stamp), Pins.of(branch, stamp));
  }

  public static String restoredKey(int branch, long stamp) {
    return branch + OWNER + RESTORED + BASE + HexFormat.of().toHexDigits(stamp);
  }

  /** The pins of each partner, by its id and then by their keys; if it has none, those abroad. */
  public static SortedMap<String, Map<String, Pin>> byPartner(CatalogView catalog) {
    SortedMap<String, Map<String, Pin>> partners = byPartner(catalog, Pins.ABROAD);
    partners.putAll(byPartner(catalog, CatalogTable.PINS));
    return partners;
  }

  private static SortedMap<String, Map<String, Pin>> byPartner(
      CatalogView catalog, CatalogTable<Pin> table) {
    SortedMap<String, Map<String, Pin>> partners = new TreeMap<>();
    for (Map.Entry<String, Pin> pin : catalog.rows(table, "").entrySet()) {
      String partner = Pins.partnerOf(pin.getKey());
      if (partner != null) {
        partners.computeIfAbsent(partner, id -> new TreeMap<>()).put(pin.getKey(), pin.getValue());
      }
    }
    return partners;
  }

  /** Returns how many pins go. If they are many, {@link #releaseRest} must remove the others. */
  public static int releaseAll(ClientChange change, Catalog.Update update, String partner) {
    int count = byPartner(update.unguarded()).getOrDefault(partner, Map.of()).size();
    Map<Integer, Long> lastSent = new TreeMap<>();
    for (CatalogTable<Pin> table : List.of(CatalogTable.PINS, Pins.ABROAD)) {
      Map<String, Pin> pins = byPartner(update.unguarded(), table).getOrDefault(partner, Map.of());
      for (String key : Iterables.limit(pins.keySet(), RELEASED_AT_ONCE)) {
        change.requireUnchanged(update, table, key);
        update.remove(table, key);
      }
      for (String key : Iterables.skip(pins.keySet(), RELEASED_AT_ONCE)) {
        // A guard for each would make the update as large as their removal.
        if (change.begunIn() != 0 && update.unguarded().versionOf(table, key) > change.begunIn()) {
          change.requireUnchanged(update, table, key);
        }
      }
      Maps.filterKeys(pins, Pins::isForPartner)
          .values()
          .forEach(pin -> lastSent.merge(pin.getBranch(), pin.getStamp(), Math::max));
    }
    lastSent.forEach(
        (branch, stamp) -> {
          if (stamp > Pins.forgottenUntil(update, branch)) {
            update.put(Pins.FORGOTTEN, branch.toString(), Pins.of(branch, stamp));
          }
        });
    return count;
  }

  /** Removes some pins that the partner had in that version. False if none was left. */
  public static boolean releaseRest(Catalog.Update update, String partner, long version) {
    CatalogView catalog = update.unguarded();
    boolean found = false;
    for (CatalogTable<Pin> table : List.of(CatalogTable.PINS, Pins.ABROAD)) {
      List<String> keys =
          catalog.keys(table).stream()
              .filter(
                  key ->
                      partner.equals(Pins.partnerOf(key))
                          && catalog.versionOf(table, key) <= version)
              .limit(RELEASED_AT_ONCE)
              .filter(key -> update.get(table, key) != null)
              .toList();
      keys.forEach(key -> update.remove(table, key));
      found |= !keys.isEmpty();
    }
    return found;
  }

  public void pin(Run run, long begunAt) {
    int branch = run.getBranch().getId();
    if (!isForFiles()) {
      claimOwnerless(branch);
    }
    String end = !isForFiles() ? BASE : run.getOfBackup() ? BACKUP : EXPORT;
    String plan = PlanPins.MARK + HexFormat.of().toHexDigits(begunAt);
    for (long stop : run.getStopsList()) {
      put(branch, stop == Runs.stamp(run) ? end : STOP, stop, plan);
    }
    if (run.hasBase() && !Runs.continues(run)) {
      put(run.getBase().getId(), STOP, run.getBaseStamp(), plan);
    } else if (run.hasBase()) {
      put(branch, end, run.getBaseStamp(), plan);
    }
  }

  /** It stays for as long as the partner names it as a base. */
  public void pinBase(Snapshot base) {
    if (update.unguarded().rows(CatalogTable.PINS, base.getBranch() + infix).values().stream()
        .noneMatch(pin -> pin.getStamp() == base.getStamp())) {
      put(base.getBranch(), BASE, base.getStamp(), "");
    }
  }

  /** Release 0.2.0 did not record who synced, so that is taken to be whoever does it next. */
  private void claimOwnerless(int branch) {
    for (String key : update.unguarded().rows(CatalogTable.PINS, branch + infix).keySet()) {
      Pin pin = update.get(CatalogTable.PINS, key);
      if (pin != null && pin.getTagger().isEmpty()) {
        update.put(CatalogTable.PINS, key, pin.toBuilder().setTagger(caller.user()).build());
      }
    }
  }

  /** Returns how many pins went. */
  public int releaseSuperseded(long cluster, long now) {
    Set<Pin> needed = new HashSet<>();
    Set<Pin> abroad = new HashSet<>();
    Map<Integer, Long> furthest = new HashMap<>();
    for (HeldBranch held : holdings.getBranchesList()) {
      if (held.getBranch().getCluster() == cluster && held.getPublishedCount() > 0) {
        long last = held.getPublishedList().getLast();
        held.getPublishedList()
            .forEach(each -> abroad.add(Pins.of(held.getBranch().getId(), each)));
        furthest.merge(held.getBranch().getId(), last, Math::max);
        if (!held.getName().isEmpty()) {
          needed.add(Pins.of(held.getBranch().getId(), last));
        }
      }
    }
    for (UnfinishedRun unfinished : holdings.getUnfinishedList()) {
      Run run = unfinished.getRun();
      needed.add(Pins.of(run.getBase().getId(), run.getBaseStamp()));
      run.getStopsList().forEach(stop -> needed.add(Pins.of(run.getBranch().getId(), stop)));
    }
    for (Map.Entry<String, Pin> entry : newestFirst(mine(Pins.ABROAD))) {
      Pin pin = entry.getValue();
      if (mayRelease(pin) && !abroad.contains(Pins.of(pin.getBranch(), pin.getStamp()))) {
        update.remove(Pins.ABROAD, entry.getKey());
      }
    }
    Set<GlobalSnapshot> bases = Set.copyOf(holdings.getBasesList());
    Descents descents = new Descents(update.unguarded());
    SetMultimap<List<Object>, Long> newer = HashMultimap.create();
    Ages ages = Ages.at(update.unguarded(), now);
    // A younger stamp may be of a run yet to begin.
    long recent = ages.ago(PlanPins.SYNC_LIFETIME);
    Map<String, Pin> pins = afterFinishing(holdings.getFinishedPlan());
    Set<Long> running =
        plansActiveAfter(isForFiles() ? ages.ago(PlanPins.LIFETIME) : recent, pins.keySet());
    PlanPins.forgetReadsUpTo(update, ages.ago(PlanPins.LIFETIME));
    int released = 0;
    for (Map.Entry<String, Pin> entry : newestFirst(pins)) {
      Pin pin = entry.getValue();
      boolean kept =
          !kind(entry.getKey()).equals(STOP)
              && (isForFiles()
                  ? isAmongLast(entry.getKey(), pin, newer)
                  : pin.getStamp() >= furthest.getOrDefault(pin.getBranch(), recent));
      if (!kept
          && !running.contains(PlanPins.begunAt(entry.getKey()))
          && mayRelease(pin)
          && !needed.contains(Pins.of(pin.getBranch(), pin.getStamp()))
          && !bases.contains(descents.name(pin.getBranch(), pin.getStamp()))) {
        update.remove(CatalogTable.PINS, entry.getKey());
        released++;
        if (abroad.contains(Pins.of(pin.getBranch(), pin.getStamp()))) {
          update.put(Pins.ABROAD, entry.getKey(), pin);
        }
      }
    }
    return released;
  }

  /** Makes the plan's pins those of the partner, and returns all of these. */
  private Map<String, Pin> afterFinishing(long plan) {
    Map<String, Pin> pins = new TreeMap<>();
    for (Map.Entry<String, Pin> entry : mine(CatalogTable.PINS).entrySet()) {
      String key = entry.getKey();
      if (plan != 0 && PlanPins.begunAt(key) == plan && mayRelease(entry.getValue())) {
        key = key.substring(0, key.lastIndexOf(PlanPins.MARK));
        if (pins.containsKey(key)) {
          // It sorts first, and may be another user's.
          update.remove(CatalogTable.PINS, entry.getKey());
        } else {
          update.movePin(entry.getKey(), key);
        }
      }
      pins.putIfAbsent(key, entry.getValue());
    }
    return pins;
  }

  private Set<Long> plansActiveAfter(long stamp, Set<String> keys) {
    ToLongFunction<Long> activeAt = plan -> PlanPins.activeAt(update.unguarded(), plan);
    return keys.stream()
        .map(PlanPins::begunAt)
        .filter(plan -> activeAt.applyAsLong(plan) > Math.max(0, stamp))
        .distinct()
        .sorted(Comparator.comparingLong(activeAt).reversed())
        .limit(PLANS_RUNNING_MAX)
        .collect(Collectors.toSet());
  }

  private Map<String, Pin> mine(CatalogTable<Pin> table) {
    return Maps.filterKeys(update.unguarded().rows(table, ""), key -> Pins.isOwnedBy(key, infix));
  }

  /**
   * Nothing proves that the holdings are the partner's, so a writer answers only for its own syncs.
   */
  private boolean mayRelease(Pin pin) {
    return isForFiles()
        || caller.role() == Caller.Role.ADMIN
        || pin.getTagger().equals(caller.user());
  }

  private static List<Map.Entry<String, Pin>> newestFirst(Map<String, Pin> pins) {
    return pins.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().getStamp()))
        .toList();
  }

  /**
   * Counts the pin. One that does not say what it is for gives way to both kinds. That of an
   * unfinished plan, whose files may be of use, gives way to all of its kind, and displaces no
   * finished one.
   */
  private static boolean isAmongLast(String key, Pin pin, SetMultimap<List<Object>, Long> newer) {
    String unfinished = kind(key) + PlanPins.MARK;
    List<String> ranks =
        PlanPins.begunAt(key) == 0 ? List.of(kind(key), BASE, unfinished) : List.of(unfinished);
    ranks.forEach(rank -> newer.put(List.of(pin.getBranch(), rank), pin.getStamp()));
    return newer.get(List.of(pin.getBranch(), ranks.getFirst())).size() <= EXPORTS_KEPT;
  }

  private boolean isForFiles() {
    return holdings.getCluster() == 0;
  }

  private void put(int branch, String kind, long stamp, String plan) {
    String key = branch + infix + kind + HexFormat.of().toHexDigits(stamp) + plan;
    if (update.get(CatalogTable.PINS, key) == null) {
      update.put(
          CatalogTable.PINS,
          key,
          isForFiles() ? Pins.of(branch, stamp) : Pins.tag(branch, stamp, caller.user()));
    }
  }
}
