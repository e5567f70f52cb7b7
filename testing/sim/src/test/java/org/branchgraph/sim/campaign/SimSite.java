package org.branchgraph.sim.campaign;

import static org.branchgraph.api.ErrorCode.EXPIRED;
import static org.branchgraph.api.ErrorCode.OUTCOME_UNKNOWN;
import static org.branchgraph.api.ErrorCode.UNAVAILABLE;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.branchgraph.api.Edit;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Found;
import org.branchgraph.api.Get;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.client.LinkedEntity;
import org.branchgraph.pump.Remote;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.torture.study.Site;

/** A simulated cluster, for a study. */
record SimSite(SimCluster cluster, SimClient client, boolean collects, Map<Object, Object> renewed)
    implements Site, Remote {
  private static final long PATIENCE_MILLIS = 120_000;
  private static final long RETRY_MILLIS = 100;

  SimSite(SimCluster cluster, SimClient client, boolean collects) {
    this(cluster, client, collects, new HashMap<>());
  }

  @Override
  public Remote remote() {
    return this;
  }

  @Override
  @SuppressWarnings("unchecked") // A request is renewed as one of its own type.
  public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    return despite(
        List.of(UNAVAILABLE, OUTCOME_UNKNOWN),
        () -> {
          try {
            return client.callOnce(method, (Q) renewed.getOrDefault(request, request));
          } catch (ClientError error) {
            if (error.callsForNewRequest(request)) {
              renewed.put(request, withNewId((Message) request));
            }
            throw error;
          }
        });
  }

  @Override
  public void commit(String branch, List<Edit> edits) {
    branch(branch).write(tx -> edits.forEach(tx::edit));
  }

  @Override
  public List<LinkedEntity> read(String name, long at, List<String> ids) {
    SimBranch branch = branch(name);
    Get get = Get.newBuilder().addAllIds(ids).setContent(true).setLinks(true).build();
    return despite(
        at == 0 ? List.of(UNAVAILABLE, EXPIRED) : List.of(UNAVAILABLE),
        () -> {
          SimTransaction tx = branch.at(at == 0 ? branch.latestStamp() : at);
          List<Found> found = tx.get(get);
          tx.rollback();
          return found.stream().filter(Found::hasEntity).map(SimSite::linked).toList();
        });
  }

  @Override
  public Hold hold(String name, String id, Runnable meanwhile, List<Edit> edits) {
    SimBranch branch = branch(name);
    SimTransaction tx = branch.weakAfter(despite(List.of(UNAVAILABLE), branch::latestStamp));
    try {
      if (tx.get(id) == null) {
        tx.rollback();
        return Hold.TOO_LATE;
      }
    } catch (ClientError error) {
      return outcome(tx, error);
    }
    meanwhile.run();
    try {
      edits.forEach(tx::edit);
      tx.commit();
      return Hold.COMMITTED;
    } catch (ClientError error) {
      return outcome(tx, error);
    }
  }

  @Override
  public void awaitPass() {
    cluster.world().sleep(cluster.spec().rules().getRetentionMillis() / 2);
    despite(List.of(UNAVAILABLE, OUTCOME_UNKNOWN), () -> client.collect(false));
  }

  private Message withNewId(Message request) {
    var id = request.getDescriptorForType().findFieldByName("request_id");
    return request.toBuilder().setField(id, cluster.world().random().nextLong()).build();
  }

  private static Hold outcome(SimTransaction tx, ClientError error) {
    return switch (error.code()) {
      case NOT_FOUND -> Hold.NOT_FOUND;
      case UNAVAILABLE, EXPIRED -> Hold.LOST;
      case OUTCOME_UNKNOWN -> tx.resolve() == 0 ? Hold.LOST : Hold.COMMITTED;
      default -> throw error;
    };
  }

  private static LinkedEntity linked(Found found) {
    return new LinkedEntity(
        Entity.of(found.getEntity()),
        found.getLinks().getLinksList().stream().map(Link::of).toList());
  }

  private SimBranch branch(String name) {
    return despite(List.of(UNAVAILABLE), () -> client.branch(name));
  }

  private <T> T despite(List<ErrorCode> passing, Supplier<T> call) {
    long limit = cluster.world().millis() + PATIENCE_MILLIS;
    while (true) {
      try {
        return call.get();
      } catch (ClientError error) {
        if (!passing.contains(error.code()) || cluster.world().millis() > limit) {
          throw error;
        }
        cluster.world().sleep(RETRY_MILLIS);
      }
    }
  }
}
