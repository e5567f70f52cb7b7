package org.branchgraph.core.catalog;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** The catalog at one version, in persistent maps that share all they can with earlier editions. */
final class CatalogSnapshot implements CatalogView {
  /** Read so often that each edition looks them up once. */
  private static final List<CatalogScalar> FIGURES_OF_REQUESTS =
      List.of(
          CatalogScalar.RETENTION,
          CatalogScalar.HORIZON,
          CatalogScalar.CLUSTER_ID,
          CatalogScalar.REVIVALS);

  static final CatalogSnapshot EMPTY =
      new CatalogSnapshot(
          0,
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          new FlatLookups(),
          CatalogRoom.EMPTY);

  private static final String BRANCH_PATH = CatalogTable.BRANCHES.path("");
  private static final String SHARD_PATH = CatalogTable.SHARDS.path("");
  private static final String NODE_PATH = CatalogTable.NODES.path("");

  private final long version;
  private final TreePMap<String, CatalogRow> rows;
  private final TreePMap<Integer, CatalogRow> branches;
  private final TreePMap<Integer, Shard> shards;
  private final TreePMap<Long, Shard> shardsByStart;
  private final FlatLookups shortcuts;
  private final CatalogRoom room;
  private final Map<CatalogScalar, Long> figures = new EnumMap<>(CatalogScalar.class);

  private CatalogSnapshot(
      long version,
      TreePMap<String, CatalogRow> rows,
      TreePMap<Integer, CatalogRow> branches,
      TreePMap<Integer, Shard> shards,
      TreePMap<Long, Shard> shardsByStart,
      FlatLookups shortcuts,
      CatalogRoom room) {
    this.room = room;
    this.shortcuts = shortcuts;
    this.version = version;
    this.rows = rows;
    this.branches = branches;
    this.shards = shards;
    this.shardsByStart = shardsByStart;
    for (CatalogScalar scalar : FIGURES_OF_REQUESTS) {
      figures.put(scalar, scalar.storedIn(this));
    }
  }

  CatalogSnapshot with(long nextVersion, List<RowChange> changes) {
    TreePMap<String, CatalogRow> nextRows = rows;
    TreePMap<Integer, CatalogRow> nextBranches = branches;
    TreePMap<Integer, Shard> nextShards = shards;
    TreePMap<Long, Shard> nextStarts = shardsByStart;
    FlatLookups nextShortcuts = shortcuts.copy();
    CatalogRoom nextRoom = room;
    for (RowChange change : changes) {
      String path = change.getPath();
      CatalogRow row =
          change.hasValue() ? new CatalogRow(change.getVersion(), change.getValue()) : null;
      nextRoom = nextRoom.with(path, bytesOf(nextRows.get(path)), bytesOf(row));
      nextRows = set(nextRows, path, row);
      if (path.startsWith(BRANCH_PATH)) {
        nextBranches = set(nextBranches, idIn(path), row);
        nextShortcuts.forgetBranch(idIn(path));
      } else if (path.startsWith(SHARD_PATH)) {
        Shard shard = row == null ? null : row.as(CatalogTable.SHARDS);
        // A shard's first position never changes.
        Shard known = shard == null ? nextShards.get(idIn(path)) : shard;
        nextStarts = known == null ? nextStarts : set(nextStarts, known.getFrom(), shard);
        nextShortcuts.forgetShard(nextShards.get(idIn(path)), shard);
        nextShards = set(nextShards, idIn(path), shard);
      } else if (path.startsWith(NODE_PATH)) {
        nextShortcuts.forgetNodes();
      }
    }
    return new CatalogSnapshot(
        nextVersion, nextRows, nextBranches, nextShards, nextStarts, nextShortcuts, nextRoom);
  }

  /**
   * The edition with just these rows. It shares those that are the same here, since work that is
   * under way still holds this one, and a heap has no room for two catalogs.
   */
  CatalogSnapshot withOnly(long nextVersion, List<RowChange> all) {
    Set<String> same = new HashSet<>();
    List<RowChange> added = new ArrayList<>();
    for (RowChange change : all) {
      if (rows.get(change.getPath()) instanceof CatalogRow row
          && change.hasValue()
          && row.version == change.getVersion()
          && row.bytes.equals(change.getValue())) {
        same.add(change.getPath());
      } else {
        added.add(change);
      }
    }
    // Removals come first, since one shard may have taken another's place.
    Stream<RowChange> removed =
        rows.keySet().stream()
            .filter(path -> !same.contains(path))
            .map(path -> RowChange.newBuilder().setPath(path).build());
    return with(nextVersion, Stream.concat(removed, added.stream()).toList());
  }

  int rowCount() {
    return rows.size();
  }

  private static <K, V> TreePMap<K, V> set(TreePMap<K, V> map, K key, @Nullable V value) {
    return value == null ? map.minus(key) : map.plus(key, value);
  }

  private static int idIn(String path) {
    return Integer.parseInt(path, path.indexOf('/') + 1, path.length(), 10);
  }

  Delta whole() {
    Delta.Builder delta = Delta.newBuilder().setVersion(version);
    rows.forEach(
        (path, row) ->
            delta.addChanges(
                RowChange.newBuilder().setPath(path).setValue(row.bytes).setVersion(row.version)));
    return delta.build();
  }

  CatalogRoom room() {
    return room;
  }

  @Nullable ByteString bytesAt(String path) {
    return bytesOf(rows.get(path));
  }

  private static @Nullable ByteString bytesOf(@Nullable CatalogRow row) {
    return row == null ? null : row.bytes;
  }

  @Override
  public Collection<String> keys(CatalogTable<?> table) {
    String start = table.path("");
    return Collections2.transform(
        startingWith(start).keySet(), path -> path.substring(start.length()));
  }

  /** The rows that a guard of this path covers. */
  Collection<CatalogRow> covered(String path, boolean prefix) {
    if (prefix) {
      return startingWith(path).values();
    }
    CatalogRow row = rows.get(path);
    return row == null ? List.of() : List.of(row);
  }

  private SortedMap<String, CatalogRow> startingWith(String path) {
    return rows.subMap(path, path + Character.MAX_VALUE);
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public <R extends MessageLite> @Nullable R get(CatalogTable<R> table, String key) {
    CatalogRow row = rows.get(table.path(key));
    return row == null ? null : row.as(table);
  }

  @Override
  public long versionOf(CatalogTable<?> table, String key) {
    CatalogRow row = rows.get(table.path(key));
    return row == null ? 0 : row.version;
  }

  @Override
  @SuppressWarnings("unchecked") // The table of nodes has only their rows.
  public <R extends MessageLite> SortedMap<String, R> rows(CatalogTable<R> table, String prefix) {
    return prefix.isEmpty() && table.equals(CatalogTable.NODES)
        ? (SortedMap<String, R>) shortcuts.nodes(() -> list(CatalogTable.NODES, ""))
        : list(table, prefix);
  }

  private <R extends MessageLite> SortedMap<String, R> list(CatalogTable<R> table, String prefix) {
    int keyStart = table.path("").length();
    ImmutableSortedMap.Builder<String, R> found = ImmutableSortedMap.naturalOrder();
    startingWith(table.path(prefix))
        .forEach((path, row) -> found.put(path.substring(keyStart), row.as(table)));
    return found.buildOrThrow();
  }

  @Override
  public @Nullable Branch branch(int id) {
    Branch known = shortcuts.branch(id);
    if (known != null) {
      return known;
    }
    CatalogRow row = branches.get(id);
    return row == null ? null : shortcuts.remember(row.as(CatalogTable.BRANCHES));
  }

  @Override
  public Stream<Branch> branchesAfter(String name) {
    String end = CatalogTable.NAMES.path("") + Character.MAX_VALUE;
    return rows.subMap(CatalogTable.NAMES.path(name), false, end, false).values().stream()
        .map(
            row ->
                Invariants.present(
                    branch(row.as(CatalogTable.NAMES).getValue()), "a named branch"));
  }

  @Override
  public int countNames() {
    return startingWith(CatalogTable.NAMES.path("")).size();
  }

  @Override
  public Stream<Branch> branches() {
    return branches.values().stream().map(row -> row.as(CatalogTable.BRANCHES));
  }

  @Override
  public Collection<Shard> shards() {
    return shardsByStart.values();
  }

  @Override
  public List<Shard> shardsOn(String node) {
    return shortcuts.shardsOn(node, CatalogView.super::shardsOn);
  }

  @Override
  public int countBranches(int fromId, int toId) {
    return fromId < toId ? branches.subMap(fromId, toId).size() : 0;
  }

  @Override
  public @Nullable Shard shard(int id) {
    return shards.get(id);
  }

  @Override
  public Shard shardAt(long position) {
    Shard shard = shortcuts.shardAt(position, shardsByStart);
    if (shard == null) {
      throw NoBranch.anyMore();
    }
    return shard;
  }

  @Override
  public @Nullable String clientAddress(String node) {
    NodeRow row = get(CatalogTable.NODES, node);
    return row == null ? null : row.getClientAddress();
  }

  @Override
  public long figure(CatalogScalar scalar) {
    return figures.get(scalar) instanceof Long known ? known : scalar.storedIn(this);
  }

  @Override
  public long retention() {
    return figure(CatalogScalar.RETENTION);
  }

  @Override
  public long horizon() {
    return figure(CatalogScalar.HORIZON);
  }
}
