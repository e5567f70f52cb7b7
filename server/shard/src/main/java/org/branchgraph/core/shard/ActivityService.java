package org.branchgraph.core.shard;

import java.util.List;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.shard.state.Journal;
import org.branchgraph.core.shard.state.MetaKeys;
import org.branchgraph.core.store.Store;

/** Answers operators' questions about what one lane's shards hold, and who wrote it. */
public record ActivityService(Replicas replicas, Clock clock) {
  public static final Method<LayerUsages, LayerUsages> USAGE =
      new Method<>("shard.usage", LayerUsages.parser(), LayerUsages.parser());
  public static final Method<Authorships, Authorships> AUTHORS =
      new Method<>("shard.authors", Authorships.parser(), Authorships.parser());

  public void serve(Rpc rpc) {
    LayerSizes sizes = new LayerSizes();
    rpc.serve(USAGE, (shard, request) -> usage(leader(shard), request, sizes));
    rpc.serve(AUTHORS, (shard, request) -> authors(leader(shard), request));
  }

  private Replica leader(int shard) {
    replicas.get(shard).requireLeader();
    return replicas.get(shard);
  }

  private LayerUsages usage(Replica replica, LayerUsages request, LayerSizes sizes) {
    replica.applyDecisions();
    Shard shard = replica.shard();
    Store store = replica.store();
    List<LayerUsage.Builder> usages =
        request.getLayersList().stream()
            .map(asked -> replica.state().activity.of(asked.getLayer(), clock.now()))
            .toList();
    long now = clock.now();
    return replica
        .lane()
        .offload(
            () -> {
              sizes.fillIn(usages, shard, store, now);
              LayerUsages.Builder reply = LayerUsages.newBuilder();
              usages.forEach(reply::addLayers);
              return reply.build();
            })
        .await();
  }

  private static Authorships authors(Replica replica, Authorships request) {
    Journal journal = new Journal(replica.store(), new MetaKeys(replica.id()));
    long kept = replica.horizon().getJournal();
    return replica.lane().offload(() -> authors(journal, kept, request)).await();
  }

  private static Authorships authors(Journal journal, long kept, Authorships request) {
    Authorships.Builder reply = Authorships.newBuilder();
    for (long stamp : request.getStampsList()) {
      Integer author = stamp < kept ? null : journal.author(stamp);
      if (author != null) {
        reply.addStamps(stamp).addAuthors(author);
      }
    }
    return reply.build();
  }
}
