package org.branchgraph.core.cluster.hosting;

import com.google.protobuf.Empty;
import java.util.HashMap;
import java.util.Map;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.cluster.NodeParts;
import org.branchgraph.core.cluster.RoomNotice;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.Headroom;
import org.branchgraph.core.store.Room;
import org.branchgraph.core.store.Store;

/**
 * While this node has little room, tells the nodes that it shares a shard with how much. That does
 * not go through the catalog, which would be seconds late. It lives on the control lane.
 */
public final class RoomWatch {
  private static final Method<RoomNotice, Empty> NOTICE =
      new Method<>("cluster.room", RoomNotice.parser(), Empty.parser());

  private static final long PERIOD_MILLIS = 250;
  private static final long AMPLE_PERIOD_MILLIS = 1000;
  private static final long VALID_MILLIS = 5000;

  /** Far more than a node can write from one look to the next. */
  private static final long AMPLE_BYTES = 2L << 30;

  private final Rpc rpc;
  private final Lane lane;
  private final Store store;
  private final CatalogService catalog;
  private final Headroom headroom;
  private final Map<String, Deadline> validUntil = new HashMap<>();

  public RoomWatch(NodeParts parts, Headroom headroom) {
    rpc = parts.rpc();
    lane = rpc.lane();
    store = parts.store();
    catalog = parts.catalog();
    this.headroom = headroom;
    rpc.serve(
        NOTICE,
        (slot, notice) -> {
          hear(notice);
          return Empty.getDefaultInstance();
        });
    rpc.serve(RoomCheck.ASK, (slot, request) -> notice());
  }

  public void start() {
    look();
    lane.onMultipleOf(validUntil.isEmpty() ? AMPLE_PERIOD_MILLIS : PERIOD_MILLIS, this::start);
  }

  private void look() {
    validUntil.forEach(
        (node, until) -> {
          if (until.passed()) {
            headroom.forget(node);
          }
        });
    validUntil.values().removeIf(Deadline::passed);
    RoomNotice own = notice();
    // The first notice that there is room again also goes out, so that commits resume at once.
    if (own.getSpareBytes() < AMPLE_BYTES || validUntil.containsKey(rpc.self())) {
      tell(own);
    }
  }

  private RoomNotice notice() {
    Room room = store.room();
    return RoomNotice.newBuilder()
        .setNode(rpc.self())
        .setSpareBytes(room.spareBytes())
        .setReserveBytes(room.reserveBytes())
        .build();
  }

  private void tell(RoomNotice notice) {
    hear(notice);
    Deadline deadline = lane.deadline(VALID_MILLIS);
    catalog
        .view()
        .partnersOf(rpc.self())
        .forEach(node -> rpc.call(node, Exchange.CONTROL_SLOT, NOTICE, notice, deadline));
  }

  private void hear(RoomNotice notice) {
    if (notice.getSpareBytes() < AMPLE_BYTES) {
      headroom.note(notice.getNode(), notice.getSpareBytes(), notice.getReserveBytes());
      validUntil.put(notice.getNode(), lane.deadline(VALID_MILLIS));
    } else {
      headroom.forget(notice.getNode());
      validUntil.remove(notice.getNode());
    }
  }
}
