package org.branchgraph.core.catalog;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UInt32Value;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.CatalogRoom.Claimant;
import org.jspecify.annotations.Nullable;

/** One run of an update's body: it notes what was read, as guards, and what is to be written. */
public final class Draft implements Catalog.Update {
  /** A branch can be given so many writers however full the catalog is. */
  private static final int FREE_WRITERS = 8;

  /** Besides branches and pins, the tables that clients' calls can fill. */
  private static final Map<String, Claimant> CLAIMANTS =
      Map.of(
          "labels", Claimant.USER,
          "rules", Claimant.USER,
          "delivery", Claimant.TRANSFER,
          "token", Claimant.TRANSFER,
          "quota-rules", Claimant.TRANSFER);

  private final CatalogSnapshot base;

  // Sorted, because neighbouring rows are found and stored faster one after the other.
  private final Map<String, Guard> guards = new TreeMap<>();
  private final Map<String, RowChange> changes = new TreeMap<>();

  private final long heapBytes;
  private Claimant claimant = Claimant.UPKEEP;
  private boolean isTransfer;

  /** For a catalog of any size. */
  Draft(CatalogSnapshot base) {
    this(base, Long.MAX_VALUE);
  }

  Draft(CatalogSnapshot base, long heapBytes) {
    this.base = base;
    this.heapBytes = heapBytes;
  }

  /** The first version of a new cluster's catalog. */
  public static Delta first(Consumer<Catalog.Update> body) {
    return whole(CatalogSnapshot.EMPTY, 1, body);
  }

  /** All of the catalog after an update that no group has agreed on. */
  public static Delta after(Delta whole, long version, Consumer<Catalog.Update> body) {
    return whole(
        CatalogSnapshot.EMPTY.with(whole.getVersion(), whole.getChangesList()), version, body);
  }

  private static Delta whole(CatalogSnapshot base, long version, Consumer<Catalog.Update> body) {
    Draft draft = new Draft(base);
    body.accept(draft);
    List<RowChange> changes =
        draft.changes.values().stream()
            .map(change -> change.toBuilder().setVersion(version).build())
            .toList();
    return base.with(version, changes).whole();
  }

  /** The catalog that a whole delta describes. */
  public static CatalogView viewOf(Delta whole) {
    return CatalogSnapshot.EMPTY.with(whole.getVersion(), whole.getChangesList());
  }

  boolean changesNothing() {
    return changes.isEmpty();
  }

  Amendment toAmendment(long id) {
    return Amendment.newBuilder()
        .setId(id)
        .setBase(base.version())
        .addAllGuards(guards.values())
        .addAllChanges(changes.values())
        .build();
  }

  private void guard(String path, boolean prefix) {
    guards.computeIfAbsent(
        prefix ? path + Character.MAX_VALUE : path,
        unused ->
            Guard.newBuilder()
                .setPath(path)
                .setPrefix(prefix)
                .setRows(base.covered(path, prefix).size())
                .build());
  }

  @Override
  public <R extends MessageLite> void put(CatalogTable<R> table, String key, R row) {
    claimant = Comparators.max(claimant, claimantOf(table, key, row));
    putRegardless(table, key, row);
  }

  @Override
  public <R extends MessageLite> void putRegardless(CatalogTable<R> table, String key, R row) {
    if (table.equals(CatalogTable.BRANCHES)) {
      rename(Integer.parseInt(key), liveName((Branch) row));
    }
    String path = table.path(key);
    changes.put(path, RowChange.newBuilder().setPath(path).setValue(row.toByteString()).build());
  }

  @Override
  public void movePin(String from, String to) {
    if (get(CatalogTable.PINS, from) instanceof Pin pin) {
      remove(CatalogTable.PINS, from);
      putRegardless(CatalogTable.PINS, to, pin);
    }
  }

  private Claimant claimantOf(CatalogTable<?> table, String key, MessageLite row) {
    ByteString before = base.bytesAt(table.path(key));
    if (table.equals(CatalogTable.BRANCHES)) {
      return claimantOf((Branch) row);
    } else if (!table.equals(CatalogTable.PINS)) {
      boolean grows = before == null || row.getSerializedSize() > before.size();
      return grows ? CLAIMANTS.getOrDefault(table.name(), Claimant.UPKEEP) : Claimant.UPKEEP;
    } else if (before != null || Pins.isOwnedBy(key, Pins.REVIVAL)) {
      return Claimant.UPKEEP;
    }
    return Pins.isOwnedBy(key, Pins.TAG) ? Claimant.USER : Claimant.TRANSFER;
  }

  private Claimant claimantOf(Branch row) {
    Branch before = base.branch(row.getId());
    BranchStatus status = BranchStatus.of(row);
    if (before == null || (status.isListed() && BranchStatus.of(before).isDeleted())) {
      return switch (status.kind()) {
        case NAMED -> Claimant.USER;
        case MIRROR, HIDDEN_COPY -> Claimant.NEW_LAYER;
        // A spool goes again and a draft replaces a branch, so neither adds to a backup.
        case UNNAMED, SPOOL -> Claimant.TRANSFER;
      };
    }
    // With another name it takes over the writers of a branch that it replaces.
    boolean namesMore =
        row.getWritersCount() > FREE_WRITERS
            && row.getName().equals(before.getName())
            && !row.getWritersList().equals(before.getWritersList());
    return namesMore ? Claimant.USER : Claimant.UPKEEP;
  }

  @Override
  public void markAsTransfer() {
    isTransfer = true;
  }

  @Override
  public boolean isShortOfRoom() {
    return base.room().isTight(heapBytes);
  }

  /** Call it once the body has run, since it may have freed as much as it takes. */
  void requireRoom() {
    if (claimant == Claimant.UPKEEP) {
      return;
    }
    CatalogRoom after = base.room();
    for (RowChange change : changes.values()) {
      String path = change.getPath();
      after = after.with(path, base.bytesAt(path), change.hasValue() ? change.getValue() : null);
    }
    after.requireAllowed(
        base.room(),
        isTransfer && claimant == Claimant.USER ? Claimant.TRANSFER : claimant,
        heapBytes);
  }

  @Override
  public void remove(CatalogTable<?> table, String key) {
    if (table.equals(CatalogTable.BRANCHES)) {
      rename(Integer.parseInt(key), "");
    }
    String path = table.path(key);

    changes.put(path, RowChange.newBuilder().setPath(path).build());
  }

  /** One update may hand a name from one branch to another, in either order. */
  private void rename(int id, String name) {
    String former = liveName(branch(id));
    if (former.equals(name)) {
      return;
    }
    if (!former.isEmpty() && !changes.containsKey(CatalogTable.NAMES.path(former))) {
      remove(CatalogTable.NAMES, former);
    }
    if (!name.isEmpty()) {
      guard(CatalogTable.NAMES.path(name), false);
      put(CatalogTable.NAMES, name, UInt32Value.of(id));
    }
  }

  private static String liveName(@Nullable Branch branch) {
    return branch == null || BranchStatus.of(branch).isDeleted() ? "" : branch.getName();
  }

  @Override
  public long versionOf(CatalogTable<?> table, String key) {
    guard(table.path(key), false);
    return base.versionOf(table, key);
  }

  @Override
  public void raiseHorizon(long horizon) {
    if (horizon > horizon()) {
      CatalogScalar.HORIZON.set(this, horizon);
    }
  }

  @Override
  public CatalogView unguarded() {
    return base;
  }

  @Override
  public long version() {
    return base.version();
  }

  @Override
  public <R extends MessageLite> @Nullable R get(CatalogTable<R> table, String key) {
    guard(table.path(key), false);
    return base.get(table, key);
  }

  @Override
  public <R extends MessageLite> SortedMap<String, R> rows(CatalogTable<R> table, String prefix) {
    guard(table.path(prefix), true);
    return base.rows(table, prefix);
  }

  @Override
  public Collection<String> keys(CatalogTable<?> table) {
    guard(table.path(""), true);
    return base.keys(table);
  }

  @Override
  public @Nullable Branch branch(int id) {
    return get(CatalogTable.BRANCHES, Integer.toString(id));
  }

  @Override
  public Stream<Branch> branchesAfter(String name) {
    guard(CatalogTable.BRANCHES.path(""), true);
    return base.branchesAfter(name);
  }

  @Override
  public int countNames() {
    guard(CatalogTable.NAMES.path(""), true);
    return base.countNames();
  }

  @Override
  public Stream<Branch> branches() {
    guard(CatalogTable.BRANCHES.path(""), true);
    return base.branches();
  }

  @Override
  public Collection<Shard> shards() {
    guard(CatalogTable.SHARDS.path(""), true);
    return base.shards();
  }

  @Override
  public int countBranches(int fromId, int toId) {
    guard(CatalogTable.BRANCHES.path(""), true);
    return base.countBranches(fromId, toId);
  }

  @Override
  public @Nullable Shard shard(int id) {
    return get(CatalogTable.SHARDS, Integer.toString(id));
  }

  @Override
  public Shard shardAt(long position) {
    Shard shard = base.shardAt(position);
    shard(shard.getId());
    return shard;
  }

  @Override
  public @Nullable String clientAddress(String node) {
    guard(CatalogTable.NODES.path(node), false);
    return base.clientAddress(node);
  }

  @Override
  public long retention() {
    return base.retention();
  }

  @Override
  public long horizon() {
    return CatalogScalar.HORIZON.in(this);
  }
}
