package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.base.Suppliers;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UInt32Value;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of an update's body: it notes what was read, as guards, and what is to be written. */
public final class Draft implements Catalog.Update {
  /** Every node holds all rows, and each takes about 500 bytes. */
  private static final long ROWS_MAX = Runtime.getRuntime().maxMemory() / 4096;

  /** So many of a branch's writers fit in what is reckoned for its row. */
  private static final int WRITERS_PER_ROW = 8;

  /** So much of the heap may hold labels, beside their rows. */
  private static final long LABEL_BYTES_MAX = Runtime.getRuntime().maxMemory() / 16;

  private final CatalogSnapshot base;

  // Sorted, because neighbouring rows are found and stored faster one after the other.
  private final Map<String, Guard> guards = new TreeMap<>();
  private final Map<String, RowChange> changes = new TreeMap<>();

  private final Supplier<Long> writersStored;
  private long writersAdded;
  private final Supplier<Long> labelBytesStored;
  private long labelBytesAdded;

  Draft(CatalogSnapshot base) {
    this.base = base;
    writersStored = Suppliers.memoize(() -> base.branches().mapToLong(Draft::extraWriters).sum());
    labelBytesStored = Suppliers.memoize(() -> bytesAt(BranchLabels.TABLE.path(""), true));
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
    if (table.equals(CatalogTable.BRANCHES) || table.equals(CatalogTable.PINS)) {
      requireRoom(table.path(key));
    }
    if (table.equals(BranchLabels.TABLE)) {
      requireRoomForLabels(table.path(key), row);
    }
    if (table.equals(CatalogTable.BRANCHES)) {
      requireRoomForWriters((Branch) row);
      rename(Integer.parseInt(key), liveName((Branch) row));
    }
    write(table.path(key), row);
  }

  @Override
  public void movePin(String from, String to) {
    if (get(CatalogTable.PINS, from) instanceof Pin pin) {
      remove(CatalogTable.PINS, from);
      write(CatalogTable.PINS.path(to), pin);
    }
  }

  private void write(String path, MessageLite row) {
    changes.put(path, RowChange.newBuilder().setPath(path).setValue(row.toByteString()).build());
  }

  /** The rows that users can multiply stop at the limit. Deletions and upkeep go on. */
  private void requireRoom(String path) {
    // Receipts have a limit of their own.
    int rows = base.rowCount() - base.covered(ChangeReceipts.TABLE.path(""), true).size();
    if (rows + changes.size() >= ROWS_MAX && base.covered(path, false).isEmpty()) {
      throw INVALID_ARGUMENT.because(
          "the catalog has its limit of %s rows for nodes with this heap. A branch takes two, a tag one, and a deleted branch one until a retention has passed; wait, delete some, or give the nodes larger heaps"
              .formatted(ROWS_MAX));
    }
  }

  private void requireRoomForWriters(Branch row) {
    long more = extraWriters(row) - extraWriters(base.branch(row.getId()));
    writersAdded += more;
    if (more > 0 && writersStored.get() + writersAdded > ROWS_MAX) {
      throw INVALID_ARGUMENT.because(
          "the protected branches may together name %s writers for nodes with this heap, beyond %s each, and deleted ones count until a retention has passed; name fewer, or give the nodes larger heaps"
              .formatted(ROWS_MAX, WRITERS_PER_ROW));
    }
  }

  private void requireRoomForLabels(String path, MessageLite row) {
    long more = row.getSerializedSize() - bytesAt(path, false);
    labelBytesAdded += more;
    if (more > 0
        && labelBytesAdded > 0
        && labelBytesStored.get() + labelBytesAdded > LABEL_BYTES_MAX) {
      throw INVALID_ARGUMENT.because(
          "all labels together may take %s bytes on nodes with this heap, and those of deleted branches count until a retention has passed; shorten some, or give the nodes larger heaps"
              .formatted(LABEL_BYTES_MAX));
    }
  }

  private long bytesAt(String path, boolean prefix) {
    return base.covered(path, prefix).stream().mapToLong(row -> row.bytes.size()).sum();
  }

  private static long extraWriters(@Nullable Branch branch) {
    return branch == null ? 0 : Math.max(0, branch.getWritersCount() - WRITERS_PER_ROW);
  }

  @Override
  public void remove(CatalogTable<?> table, String key) {
    if (table.equals(CatalogTable.BRANCHES)) {
      rename(Integer.parseInt(key), "");
    }
    String path = table.path(key);
    if (table.equals(BranchLabels.TABLE)) {
      labelBytesAdded -= bytesAt(path, false);
    }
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
