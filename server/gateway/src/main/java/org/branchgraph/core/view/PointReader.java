package org.branchgraph.core.view;

import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;
import static org.branchgraph.core.shard.PointAnswer.Refused.ASK_ANOTHER_REPLICA;
import static org.branchgraph.core.shard.PointAnswer.Refused.SCAN_INSTEAD;
import static org.branchgraph.core.shard.route.Router.Patience.POOLED;

import com.google.protobuf.BytesValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.PointAnswer;
import org.branchgraph.core.shard.PointRead;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.read.PointReads;
import org.branchgraph.core.shard.route.Router;
import org.jspecify.annotations.Nullable;

/**
 * Sends one lane's {@link PointRead}s, unless an image has the answers. The router picks a replica
 * for each, and retries and hedges each by itself. Those that it sends to one lane of one node
 * within a turn share a call, whatever their shards. Nothing here waits.
 */
final class PointReader {
  private static final int READS_PER_CALL = 32;

  /** A call ends with the latest of its reads' deadlines, so they must lie close together. */
  private static final long DEADLINE_SPREAD_NANOS = 10_000_000;

  private final Rpc rpc;
  private final Router router;
  private final PointReads here;
  private final Map<String, Destination> destinations = new HashMap<>();
  private @Nullable LayerImages images;

  PointReader(Rpc rpc, Router router) {
    this.rpc = rpc;
    this.router = router;
    here = new PointReads(rpc.lane(), router::replicaHere);
  }

  /** A copy's layer has stamps of another time, and checks of its own, so scans read it. */
  static boolean canRead(Layer layer, Span span) {
    return layer.settledAt() == 0 && span.isPoint();
  }

  void useImages(LayerImages source) {
    images = source;
  }

  Promise<PointAnswer> read(
      Layer layer, Span span, boolean liveOnly, int limit, Deadline deadline) {
    boolean isImaged = liveOnly && LayerImages.mayHave(layer) && LayerImages.isOwnedPoint(span);
    // This lane's own replica is dearer than a share in a call, but spares a lone client the wait.
    return images != null
            && isImaged
            && (rpc.lane().pace().gathers() || router.replicaHere(shardOf(layer, span)) == null)
        ? images.read(
            layer, span, deadline, () -> fromShard(layer, span, liveOnly, limit, deadline))
        : fromShard(layer, span, liveOnly, limit, deadline);
  }

  private int shardOf(Layer layer, Span span) {
    return router.map().shardAt(span.position(layer.id())).getId();
  }

  private Promise<PointAnswer> fromShard(
      Layer layer, Span span, boolean liveOnly, int limit, Deadline deadline) {
    int shard = shardOf(layer, span);
    PointRead read =
        new PointRead(
            shard, layer.id(), layer.stamp(), layer.pinned(), liveOnly, limit, span.packedBounds());
    return router.read(shard, deadline, POOLED, (node, oneTry) -> send(read, node, oneTry));
  }

  private Promise<PointAnswer> send(PointRead read, String node, Deadline oneTry) {
    Promise<PointAnswer> result = new Promise<>();
    if (node.equals(rpc.self()) && router.replicaHere(read.shard()) != null) {
      Promise<PointAnswer> answer = here.answerHere(read);
      // The disk may be stuck, and another replica's not.
      (answer.isDone() ? answer : rpc.lane().spawn(() -> answer.await(oneTry, "this node's disk")))
          .onDone(done -> conclude(result, done));
    } else {
      destinations
          .computeIfAbsent(node, Destination::new)
          .callFor(read.shard(), oneTry)
          .add(read, oneTry, result);
    }
    return result;
  }

  private void conclude(Promise<PointAnswer> result, Promise<PointAnswer> done) {
    if (done.failure() instanceof Failure failure) {
      result.fail(failure);
    } else {
      conclude(result, done.await());
    }
  }

  private void conclude(Promise<PointAnswer> result, PointAnswer answer) {
    if (answer == ASK_ANOTHER_REPLICA) {
      result.fail(WRONG_REPLICA.because("no replica within reach has all that the fork inherits"));
    } else {
      boolean mayBeErased =
          answer instanceof PointAnswer.Found found && found.forgottenIn() > router.map().version();
      result.complete(mayBeErased ? SCAN_INSTEAD : answer);
    }
  }

  /** The calls that are being gathered for one node. */
  private final class Destination {
    private final String node;
    private @Nullable Call[] byLane = {};
    private long catalogVersion = -1;

    Destination(String node) {
      this.node = node;
    }

    Call callFor(int shard, Deadline deadline) {
      CatalogView map = router.map();
      if (catalogVersion != map.version()) {
        catalogVersion = map.version();
        byLane =
            new Call
                [map.get(CatalogTable.NODES, node) instanceof NodeRow it ? it.getShardLanes() : 0];
      }

      Call call = byLane.length == 0 ? null : byLane[shard % byLane.length];
      if (call == null || !call.admits(deadline)) {
        call = new Call(this, shard, deadline);
        rpc.lane().execute(call);
        if (byLane.length > 0) {
          byLane[shard % byLane.length] = call;
        }
      }
      return call;
    }

    /** The node may have restarted with other lanes than this node's catalog says. */
    void stopGathering() {
      byLane = new Call[0];
    }
  }

  /** Takes reads until the lane has run the tasks that were waiting when it was made. */
  private final class Call implements Runnable {
    private final Destination destination;
    private final int slot;
    private final long firstDeadlineNanos;
    private final List<PointRead> reads = new ArrayList<>(2);
    private final List<Promise<PointAnswer>> results = new ArrayList<>(2);
    private Deadline deadline;
    private boolean sent;

    Call(Destination destination, int slot, Deadline deadline) {
      this.destination = destination;
      this.slot = slot;
      this.deadline = deadline;
      firstDeadlineNanos = deadline.nanos();
    }

    boolean admits(Deadline other) {
      return !sent
          && reads.size() < READS_PER_CALL
          && Math.abs(other.nanos() - firstDeadlineNanos) <= DEADLINE_SPREAD_NANOS;
    }

    void add(PointRead read, Deadline oneTry, Promise<PointAnswer> result) {
      reads.add(read);
      results.add(result);
      deadline = oneTry.nanos() > deadline.nanos() ? oneTry : deadline;
    }

    @Override
    public void run() {
      sent = true;
      rpc.relays()
          .call(destination.node, slot, ShardCalls.POINT_READS, PointRead.encode(reads), deadline)
          .onDone(this::distribute);
    }

    private void distribute(Promise<BytesValue> reply) {
      if (reply.failure() instanceof Failure failure) {
        results.forEach(result -> result.fail(failure));
        return;
      }
      List<PointAnswer> answers = PointAnswer.decode(reply.await());
      for (int i = 0; i < results.size(); i++) {
        if (answers.get(i) == ASK_ANOTHER_REPLICA && reads.get(i).shard() != slot) {
          destination.stopGathering();
        }
        conclude(results.get(i), answers.get(i));
      }
      results.clear();
    }
  }
}
