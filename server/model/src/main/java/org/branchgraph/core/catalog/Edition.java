package org.branchgraph.core.catalog;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.MessageLite;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** The catalog at one version, in persistent maps that share all they can with earlier editions. */
final class Edition implements CatalogView {
  /** Read so often that each edition looks them up once. */
  private static final List<Figure> FIGURES_OF_REQUESTS =
      List.of(Figure.RETENTION, Figure.HORIZON, Figure.CLUSTER_ID, Figure.REVIVALS);

  static final Edition EMPTY =
      new Edition(
          0,
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          new Shortcuts());

  private static final String BRANCH_PATH = Table.BRANCHES.path("");
  private static final String SHARD_PATH = Table.SHARDS.path("");

  private final long version;
  private final TreePMap<String, Row> rows;
  private final TreePMap<Integer, Row> branches;
  private final TreePMap<Integer, Shard> shards;
  private final TreePMap<Long, Shard> shardsByStart;
  private final Shortcuts shortcuts;
  private final Map<Figure, Long> figures = new EnumMap<>(Figure.class);

  private Edition(
      long version,
      TreePMap<String, Row> rows,
      TreePMap<Integer, Row> branches,
      TreePMap<Integer, Shard> shards,
      TreePMap<Long, Shard> shardsByStart,
      Shortcuts shortcuts) {
    this.shortcuts = shortcuts;
    this.version = version;
    this.rows = rows;
    this.branches = branches;
    this.shards = shards;
    this.shardsByStart = shardsByStart;
    for (Figure figure : FIGURES_OF_REQUESTS) {
      figures.put(figure, figure.storedIn(this));
    }
  }

  Edition with(long nextVersion, List<RowChange> changes) {
    TreePMap<String, Row> nextRows = rows;
    TreePMap<Integer, Row> nextBranches = branches;
    TreePMap<Integer, Shard> nextShards = shards;
    TreePMap<Long, Shard> nextStarts = shardsByStart;
    Shortcuts nextShortcuts = shortcuts.copy();
    for (RowChange change : changes) {
      String path = change.getPath();
      Row row = change.hasValue() ? new Row(change.getVersion(), change.getValue()) : null;
      nextRows = set(nextRows, path, row);
      if (path.startsWith(BRANCH_PATH)) {
        nextBranches = set(nextBranches, idIn(path), row);
        nextShortcuts.forgetBranch(idIn(path));
      } else if (path.startsWith(SHARD_PATH)) {
        Shard shard = row == null ? null : row.as(Table.SHARDS);
        // A shard's first position never changes.
        Shard known = shard == null ? nextShards.get(idIn(path)) : shard;
        nextStarts = known == null ? nextStarts : set(nextStarts, known.getFrom(), shard);
        nextShards = set(nextShards, idIn(path), shard);
        nextShortcuts.forgetShards();
      }
    }
    return new Edition(nextVersion, nextRows, nextBranches, nextShards, nextStarts, nextShortcuts);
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

  int rowCount() {
    return rows.size();
  }

  /** The rows that a guard of this path covers. */
  Collection<Row> covered(String path, boolean prefix) {
    if (prefix) {
      return startingWith(path).values();
    }
    Row row = rows.get(path);
    return row == null ? List.of() : List.of(row);
  }

  private SortedMap<String, Row> startingWith(String path) {
    return rows.subMap(path, path + Character.MAX_VALUE);
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public <R extends MessageLite> @Nullable R get(Table<R> table, String key) {
    Row row = rows.get(table.path(key));
    return row == null ? null : row.as(table);
  }

  @Override
  public long versionOf(Table<?> table, String key) {
    Row row = rows.get(table.path(key));
    return row == null ? 0 : row.version;
  }

  @Override
  public <R extends MessageLite> SortedMap<String, R> rows(Table<R> table, String prefix) {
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
    Row row = branches.get(id);
    return row == null ? null : shortcuts.remember(row.as(Table.BRANCHES));
  }

  @Override
  public Stream<Branch> branchesAfter(String name) {
    String end = Table.NAMES.path("") + Character.MAX_VALUE;
    return rows.subMap(Table.NAMES.path(name), false, end, false).values().stream()
        .map(row -> Invariants.present(branch(row.as(Table.NAMES).getValue()), "a named branch"));
  }

  @Override
  public int countNames() {
    return startingWith(Table.NAMES.path("")).size();
  }

  @Override
  public Stream<Branch> branches() {
    return branches.values().stream().map(row -> row.as(Table.BRANCHES));
  }

  @Override
  public Collection<Shard> shards() {
    return shardsByStart.values();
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
    NodeRow row = get(Table.NODES, node);
    return row == null ? null : row.getClientAddress();
  }

  @Override
  public long figure(Figure figure) {
    return figures.get(figure) instanceof Long known ? known : figure.storedIn(this);
  }

  @Override
  public long retention() {
    return figure(Figure.RETENTION);
  }

  @Override
  public long horizon() {
    return figure(Figure.HORIZON);
  }
}
