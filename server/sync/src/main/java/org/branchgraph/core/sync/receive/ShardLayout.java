package org.branchgraph.core.sync.receive;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.ShardIds;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.log.Member;
import org.jspecify.annotations.Nullable;

/**
 * The shards that a new layer is to have: equal parts, of which each copyset is the home of a
 * stretch. The next step of each shard follows from its row alone, so anyone can go on with them.
 *
 * @param homes the nodes of each copyset. The first part stays where the layer was made.
 */
record ShardLayout(int layer, int partsPerHome, List<List<String>> homes) {
  /** A shard for so many copysets moves before it splits, so that no nodes do all the splitting. */
  private static final int HOMES_TO_PASS_ON = 8;

  private sealed interface Step {}

  /** The new shard starts with this part. */
  private record Split(int part) implements Step {}

  private record Move(Member leaving, String to) implements Step {}

  static ShardLayout of(CatalogView catalog, int layer, int shards, List<List<String>> copysets) {
    String origin = catalog.shardAt(Keys.firstPosition(layer)).getMembers(0).getNode();
    List<List<String>> homes = new ArrayList<>(copysets);
    homes.removeIf(set -> set.contains(origin));
    Collections.rotate(homes, layer);
    homes.addFirst(List.of());
    int used = Math.min(shards, homes.size());
    return new ShardLayout(layer, shards / used, homes.subList(0, used));
  }

  boolean isReached(CatalogView catalog) {
    // A leader that has still to leave would take the first chunks, and then drop them.
    return catalog.shardsOf(layer).stream()
        .allMatch(shard -> next(shard) == null && isFree(catalog, shard));
  }

  boolean hasStep(CatalogView catalog) {
    return catalog.shardsOf(layer).stream()
        .anyMatch(shard -> isFree(catalog, shard) && next(shard) != null);
  }

  /**
   * @param joined the nodes that join a shard in this update, which each can do only once
   */
  void beginSteps(Catalog.Update update, ShardIds ids, Set<String> joined) {
    for (Shard seen : update.unguarded().shardsOf(layer)) {
      Step step = isFree(update.unguarded(), seen) ? next(seen) : null;
      if (step == null) {
        continue;
      }
      Shard shard = update.shardAt(seen.getFrom());
      if (step instanceof Split(int part)) {
        // A leader reads back all that is written to its shard, so the members take turns to lead.
        Member leader = shard.getMembers(turn(shard, part));
        GroupChanges.beginSplit(
            update, shard.getId(), startOf(part), ids.next(any -> true), leader);
      } else if (step instanceof Move(Member leaving, String to) && joined.add(to)) {
        GroupChanges.beginMove(update, shard.getId(), leaving, to);
      }
    }
  }

  /** The index of the member that comes so many after the leader, in the order of addresses. */
  private int turn(Shard shard, int part) {
    List<String> nodes = nodesOf(shard);
    List<String> sorted = nodes.stream().sorted().toList();
    int place = sorted.indexOf(nodes.getFirst()) + part - partAt(shard.getFrom());
    return nodes.indexOf(sorted.get(place % sorted.size()));
  }

  private @Nullable Step next(Shard shard) {
    int first = partAt(shard.getFrom());
    int last = partAt(shard.getTo() - 1);
    int home = first / partsPerHome;
    int lastHome = last / partsPerHome;
    if (homes.size() > 1 && shard.getTo() > startOf(parts())) {
      // The layers above stay behind.
      return new Split(parts());
    } else if (home > 0
        && (home == lastHome || lastHome - home >= HOMES_TO_PASS_ON)
        && moveTo(homes.get(home), shard) instanceof Move move) {
      return move;
    } else if (home < lastHome) {
      return new Split((home + lastHome + 1) / 2 * partsPerHome);
    }
    return first < last ? new Split((first + last + 1) / 2) : null;
  }

  /** The preferred leader goes first, since the balancer takes its copyset for the shard's. */
  private static @Nullable Move moveTo(List<String> home, Shard shard) {
    List<String> present = nodesOf(shard);
    for (Member member : shard.getMembersList()) {
      if (!home.contains(member.getNode())) {
        return home.stream()
            .filter(node -> !present.contains(node))
            .findFirst()
            .map(node -> new Move(member, node))
            .orElse(null);
      }
    }
    return null;
  }

  private static boolean isFree(CatalogView catalog, Shard shard) {
    return GroupChanges.of(catalog, shard.getId()) == null;
  }

  private static List<String> nodesOf(Shard shard) {
    return shard.getMembersList().stream().map(Member::getNode).toList();
  }

  private int parts() {
    return partsPerHome * homes.size();
  }

  private long startOf(int part) {
    return Keys.firstPosition(layer) + Math.ceilDiv(Spans.HASHES * part, parts());
  }

  /** A position outside the layer counts as of the nearest part. */
  private int partAt(long position) {
    long hash = Math.clamp(position - Keys.firstPosition(layer), 0, Spans.HASHES - 1);
    return (int) (hash * parts() / Spans.HASHES);
  }
}
