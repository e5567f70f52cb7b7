package org.branchgraph.core.query.push;

import com.google.common.primitives.Longs;
import java.util.LinkedHashMap;
import java.util.Map;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.shard.read.Watches;

/**
 * Tells since when a layer has been the same. Each query has a new stamp, so without that no table
 * or patch could be used twice. A layer is watched only while it is being asked about.
 */
final class LastWrites {
  static final Method<LastWriteRequest, LastWriteReply> ASK =
      new Method<>("query.last-write", LastWriteRequest.parser(), LastWriteReply.parser());

  private record Name(int shard, int layer) {}

  /** The shard has no version of the layer above its stamp. */
  private static final class Watch implements Watches.Watcher {
    final Replica replica;
    final int layer;
    final int restores;
    long stamp;
    boolean used = true;

    Watch(Replica replica, int layer) {
      this.replica = replica;
      this.layer = layer;
      restores = replica.restores();
      stamp = replica.state().closed();
      replica.watches().add(layer, this);
    }

    @Override
    public void written(byte[] stored, byte[] value) {
      stamp = Longs.max(stamp, Keys.stamp(stored), replica.state().closed());
    }

    void end() {
      replica.watches().remove(layer, this);
    }
  }

  private final Replicas replicas;
  private final Map<Name, Watch> watches = new LinkedHashMap<>();

  LastWrites(Replicas replicas) {
    this.replicas = replicas;
  }

  LastWriteReply answer(int shard, LastWriteRequest request) {
    Replica replica = replicas.get(shard);
    int layer = request.getLayer();
    long stamp = request.getStamp();
    Span span = Span.of(request.getSpan());
    replica.awaitReadable(layer, span, stamp, false);
    replica.requireHolds(Keys.firstPosition(layer) | Spans.lastHash(span));
    long written = watch(replica, layer).stamp;
    // A watch hears of staged records only as they are drained.
    return LastWriteReply.newBuilder()
        .setSameSince(replica.isDraining(layer, 0) ? stamp : Math.min(stamp, written))
        .build();
  }

  private Watch watch(Replica replica, int layer) {
    Name name = new Name(replica.id(), layer);
    Watch watch = watches.computeIfAbsent(name, _ -> new Watch(replica, layer));
    if (!watch.replica.equals(replica) || watch.restores != replica.restores()) {
      watch.end();
      watch = new Watch(replica, layer);
      watches.put(name, watch);
    }
    watch.used = true;
    return watch;
  }

  /** Ends those that have not been asked since the last call. */
  void forgetUnused() {
    watches.values().stream().filter(watch -> !watch.used).forEach(Watch::end);
    watches.values().removeIf(watch -> !watch.used);
    watches.values().forEach(watch -> watch.used = false);
  }
}
