package org.branchgraph.core.cluster.hosting;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.Empty;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.cluster.RoomNotice;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Headroom;
import org.jspecify.annotations.Nullable;

/**
 * Asks a layer's nodes whether they have the disk space for a large write, which cannot be taken
 * back once it has begun.
 */
public final class RoomCheck {
  static final Method<Empty, RoomNotice> ASK =
      new Method<>("cluster.ask-room", Empty.parser(), RoomNotice.parser());

  private static final long ASK_MILLIS = 1000;

  private RoomCheck() {}

  /**
   * A refusal if some shard of the layer has no majority with room for its share of the bytes. A
   * silent node is not held against it. Waits.
   */
  public static @Nullable Failure refusal(Rpc rpc, CatalogView view, int layer, long bytes) {
    long from = Keys.firstPosition(layer);
    long to = Keys.firstPosition(layer + 1);
    List<Shard> shards =
        view.shards().stream()
            .filter(shard -> shard.getFrom() < to && from < shard.getTo())
            .toList();
    Map<String, Double> needs = new LinkedHashMap<>();
    for (Shard shard : shards) {
      double share =
          (double) (Math.min(to, shard.getTo()) - Math.max(from, shard.getFrom())) / (to - from);
      shard
          .getMembersList()
          .forEach(member -> needs.merge(member.getNode(), share * bytes, Double::sum));
    }
    List<String> full =
        ask(rpc, needs.keySet()).stream()
            .filter(
                room ->
                    Headroom.bulkBytes(room.getSpareBytes(), room.getReserveBytes())
                        < needs.getOrDefault(room.getNode(), 0.0))
            .map(RoomNotice::getNode)
            .toList();
    for (Shard shard : shards) {
      if (2 * shard.getMembersList().stream().map(Member::getNode).filter(full::contains).count()
          >= shard.getMembersCount()) {
        return UNAVAILABLE.because(
            "the disks of %s have no room for another %s MiB; free or add space, see `branchgraph status`"
                .formatted(full, Math.ceilDiv(bytes, 1 << 20)));
      }
    }
    return null;
  }

  /** What the nodes have to spare together, which is endless if one is silent. Waits. */
  public static double spareBytes(Rpc rpc, List<String> nodes) {
    List<RoomNotice> rooms = ask(rpc, nodes);
    return rooms.size() < nodes.size()
        ? Double.POSITIVE_INFINITY
        : rooms.stream().mapToDouble(room -> (double) Math.max(0, room.getSpareBytes())).sum();
  }

  private static List<RoomNotice> ask(Rpc rpc, Collection<String> nodes) {
    Deadline deadline = rpc.lane().deadline(ASK_MILLIS);
    return nodes.stream()
        .map(
            node ->
                rpc.call(node, Exchange.CONTROL_SLOT, ASK, Empty.getDefaultInstance(), deadline))
        .toList()
        .stream()
        .filter(answer -> answer.settle() == null)
        .map(Promise::await)
        .toList();
  }
}
