package org.branchgraph.core.collector.mark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.branchgraph.core.collector.scan.Walk.ID_OFFSET;

import com.google.common.primitives.Longs;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.collector.scan.Pace;
import org.branchgraph.core.collector.scan.Walk;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.store.Store;
import org.branchgraph.core.transaction.Gateway;
import org.jspecify.annotations.Nullable;

/** What the replicas on one lane do for a mark. They read whatever the store has at the moment. */
public final class ScanService {
  private record Terms(long old, int alone) {}

  private final Gateway gateway;
  private final Replicas replicas;
  private final Store store;
  private final Pace pace;
  private @Nullable Promise<Lineage> lineage;
  private @Nullable Terms lineageFor;

  public ScanService(Gateway gateway, Replicas replicas, Store store, Pace pace) {
    this.gateway = gateway;
    this.replicas = replicas;
    this.store = store;
    this.pace = pace;
  }

  public void start() {
    gateway.rpc().serve(MarkCalls.SCAN, (shard, request) -> scan(replicas.get(shard), request));
    gateway.rpc().serve(MarkCalls.NAMES, (shard, request) -> names(replicas.get(shard), request));
  }

  private ScanPage scan(Replica replica, ScanRequest request) {
    byte[] from = request.getFrom().toByteArray();
    Lineage branches = lineage(new Terms(request.getOld(), request.getAlone()));
    replica.requireHolds(Walk.position(from));
    long end = Math.min(request.getTo(), replica.shard().getTo());
    return pace.run(
        gateway.lane(),
        () -> {
          try (Walk walk = new Walk(store.scanSettled(Walk.range(from, end)))) {
            return new ShardScan(walk, branches, request).page(end);
          }
        });
  }

  /** Built once for each mark. */
  private Lineage lineage(Terms terms) {
    if (lineage == null || !terms.equals(lineageFor)) {
      CatalogView catalog = gateway.catalog().view();
      lineage =
          gateway
              .lane()
              .offload(
                  () -> {
                    store.settle();
                    return Lineage.of(catalog, terms.alone());
                  });
      lineageFor = terms;
    }
    return lineage.await();
  }

  private Names names(Replica replica, NamesRequest request) {
    int layer = request.getLayer();
    request
        .getEntitiesList()
        .forEach(entity -> replica.requireHolds(Fingerprints.position(layer, entity)));
    return pace.run(
        gateway.lane(),
        () -> {
          Names.Builder names = Names.newBuilder();
          request.getEntitiesList().forEach(entity -> name(layer, entity, names));
          return names.build();
        });
  }

  private void name(int layer, long entity, Names.Builder names) {
    long position = Fingerprints.position(layer, entity);
    try (Walk walk = new Walk(store.scan(Walk.range(Longs.toByteArray(position), position + 1)))) {
      for (; walk.valid(); walk.skipEntity()) {
        int length = Walk.textLength(walk.key(), ID_OFFSET);
        if (Fingerprints.of(walk.key(), ID_OFFSET, length) == entity) {
          names.addIds(new String(walk.key(), ID_OFFSET, length, UTF_8));
          return;
        }
      }
    }
  }
}
