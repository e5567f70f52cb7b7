package org.branchgraph.core.catalog;

import com.google.protobuf.MessageLite;
import com.google.protobuf.UInt32Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.Member;
import org.jspecify.annotations.Nullable;

/** The catalog at one version. Immutable; the lookups by id and position are cheap. */
public interface CatalogView {
  long version();

  <R extends MessageLite> @Nullable R get(CatalogTable<R> table, String key);

  /** The version in which the row was last written; 0 if there is none. */
  long versionOf(CatalogTable<?> table, String key);

  /** The rows whose keys start with the prefix. */
  <R extends MessageLite> SortedMap<String, R> rows(CatalogTable<R> table, String prefix);

  /** In order. It parses no row. */
  Collection<String> keys(CatalogTable<?> table);

  /** The branch with this id, deleted or not. */
  @Nullable Branch branch(int id);

  /** The live branch with this name, or with this {@link BranchRef#text}. */
  default @Nullable Branch branchNamed(String name) {
    BranchRef ref = BranchRef.parse(name);
    if (ref != null) {
      Branch branch = ref.in(this);
      return branch == null || BranchStatus.of(branch).isDeleted() ? null : branch;
    }
    UInt32Value id = get(CatalogTable.NAMES, name);
    return id == null ? null : branch(id.getValue());
  }

  /** For a person to read: the name that a ref stands for, or else the text itself. */
  default String nameOf(String nameOrRef) {
    Branch branch = branchNamed(nameOrRef);
    return branch == null ? nameOrRef : branch.getName();
  }

  /** All of them, deleted or not, in order of id. */
  Stream<Branch> branches();

  /** The live branches whose names come after this one, in order of name. */
  Stream<Branch> branchesAfter(String name);

  /** How many live branches have a name. */
  int countNames();

  /** How many branches, deleted or not, have an id from one, inclusive, to another, exclusive. */
  int countBranches(int fromId, int toId);

  /** In order of position. */
  Collection<Shard> shards();

  @Nullable Shard shard(int id);

  /** Those of {@link #shards} that list a member on the node with this peer address. */
  default List<Shard> shardsOn(String node) {
    return shards().stream().filter(shard -> isOn(shard, node)).toList();
  }

  static boolean isOn(Shard shard, String node) {
    return shard.getMembersList().stream().anyMatch(member -> member.getNode().equals(node));
  }

  /** The other nodes that those shards list. */
  default Stream<String> partnersOf(String node) {
    return shardsOn(node).stream()
        .flatMap(shard -> shard.getMembersList().stream())
        .map(Member::getNode)
        .filter(other -> !other.equals(node))
        .distinct();
  }

  /** The shard of a position in the layer of a branch. */
  Shard shardAt(long position);

  /** The shard that holds all of a layer, or null if it lies on several. */
  default @Nullable Shard onlyShardOf(int layer) {
    Shard first = shardAt(Keys.firstPosition(layer));
    return first.getTo() >= Keys.firstPosition(layer + 1) ? first : null;
  }

  /** No more than so many of {@link #shardsOf}, at a cost that does not depend on the rest. */
  default List<Shard> firstShardsOf(int layer, int most) {
    long end = Keys.firstPosition(layer + 1);
    List<Shard> found = new ArrayList<>();
    for (long at = Keys.firstPosition(layer); at < end && found.size() < most; ) {
      found.add(shardAt(at));
      at = found.getLast().getTo();
    }
    return found;
  }

  /** The shards that hold any of a layer, in order of position. */
  default List<Shard> shardsOf(int layer) {
    return firstShardsOf(layer, Integer.MAX_VALUE);
  }

  /** The address on which the node with this peer address serves clients. */
  @Nullable String clientAddress(String node);

  /** As {@link CatalogScalar#in}. */
  default long figure(CatalogScalar scalar) {
    return scalar.storedIn(this);
  }

  /** Retention, as a difference of stamps. */
  long retention();

  /** Versions that are visible only below this stamp, and at no pin or fork, may be gone. */
  long horizon();
}
