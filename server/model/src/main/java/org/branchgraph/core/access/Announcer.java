package org.branchgraph.core.access;

import static org.branchgraph.core.runtime.Done.DONE;

import com.google.protobuf.Int64Value;
import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Store;

/** Has nodes confirm that they hold a version of the catalog, and will after a crash too. */
final class Announcer {
  private static final Method<Int64Value, Int64Value> HEAR =
      new Method<>("access.hear", Int64Value.parser(), Int64Value.parser());
  private static final long TRY_MILLIS = 500;

  private final Rpc rpc;
  private final Catalog catalog;
  private final Store store;
  private final Replication replication;
  private final Batcher<Done, Done> flushes;
  private long durableVersion;

  Announcer(Rpc rpc, Catalog catalog, Store store, Replication replication) {
    this.rpc = rpc;
    this.catalog = catalog;
    this.store = store;
    this.replication = replication;
    flushes = new Batcher<>(rpc.lane(), asked -> flush());
    rpc.serve(HEAR, (slot, version) -> hear(version));
  }

  /** Announces this node's version, and returns the nodes that have not confirmed it in time. */
  List<NodeRow> announce(List<NodeRow> nodes, Deadline deadline) {
    Int64Value version = Int64Value.of(catalog.view().version());
    List<Promise<Done>> calls =
        nodes.stream().map(node -> rpc.lane().start(() -> tell(node, version, deadline))).toList();
    return IntStream.range(0, nodes.size())
        .filter(i -> calls.get(i).settle() != null)
        .mapToObj(nodes::get)
        .toList();
  }

  private void tell(NodeRow node, Int64Value version, Deadline deadline) {
    for (int tries = 0; ; tries++) {
      Deadline oneTry = deadline.within(TRY_MILLIS);
      Failure failure =
          rpc.call(node.getAddress(), Exchange.CONTROL_SLOT, HEAR, version, oneTry).settle();
      if (failure == null) {
        return;
      }
      deadline.backOff(tries, failure);
    }
  }

  private Int64Value hear(Int64Value version) {
    if (catalog.view().version() < version.getValue()) {
      catalog.refresh(rpc.lane().deadline(TRY_MILLIS));
    }
    if (durableVersion < version.getValue()) {
      flushes.submit(DONE).await();
    }
    return version;
  }

  private Done flush() {
    long version = catalog.view().version();
    rpc.lane()
        .offload(
            () -> {
              store.flush();
              return DONE;
            })
        .await();
    replication.outdateEarlierCopies(rpc.lane());
    durableVersion = version;
    return DONE;
  }
}
