package org.branchgraph.sim.sync;

import io.grpc.MethodDescriptor;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.ForkRequest;
import org.branchgraph.api.LabelSet;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.TokenRole;
import org.branchgraph.pump.Merger;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimUser;
import org.jspecify.annotations.Nullable;

/** The users of one cluster, whose calls outlast the crashes and splits of every third seed. */
final class Colleagues {
  static final List<String> NAMES = List.of("olga", "pete", "ruth");
  static final String ADMIN = "admin";

  private static final long PATIENCE_MILLIS = 90_000;

  final Site site;
  private final Map<String, SimClient> clients = new HashMap<>();
  private @Nullable Nemesis nemesis;

  Colleagues(Site site) {
    this.site = site;
    for (String name : NAMES) {
      clients.put(
          name, SimUser.create(site.client, name, TokenRole.WRITER).via(site.cluster.nodes()));
    }
    clients.put(ADMIN, site.client);
  }

  void beginFaults() {
    if (site.world.seed() % 3 == 0) {
      var faults = EnumSet.of(Nemesis.Fault.CRASH, Nemesis.Fault.PAUSE, Nemesis.Fault.SPLIT);
      nemesis = Nemesis.start(site.cluster, faults, 1500);
    }
  }

  void endFaults() {
    if (nemesis != null) {
      nemesis.stop();
      nemesis = null;
    }
  }

  SimClient of(String user) {
    return clients.get(user);
  }

  long newId() {
    return site.world.random().nextLong();
  }

  /** A change must have an id. */
  <Q, R> R call(String user, MethodDescriptor<Q, R> method, Q request) {
    return patiently(() -> of(user).call(method, request));
  }

  MergeResult merge(String user, MergeRequest.Builder request) {
    return patiently(() -> Merger.merge(of(user).remote(), request.build(), _ -> {}));
  }

  MergeRequest.Builder request(String source, String target) {
    return new Merges(site).request(source, target);
  }

  SimBranch branch(String user, String name) {
    return patiently(() -> of(user).branch(name));
  }

  void fork(String user, String parent, String name, Map<String, String> labels) {
    ForkRequest.Builder request = branch(user, parent).forkRequest().addNames(name);
    request.putLabels(name, LabelSet.newBuilder().putAllLabels(labels).build());
    call(user, BranchesGrpc.getForkWithLabelsMethod(), request.setRequestId(newId()).build());
  }

  void delete(String name) {
    call(ADMIN, BranchesGrpc.getDeleteBranchMethod(), named(name));
  }

  BranchName named(String name) {
    return BranchName.newBuilder().setName(name).setRequestId(newId()).build();
  }

  <T> T patiently(Supplier<T> attempt) {
    long limit = site.world.millis() + PATIENCE_MILLIS;
    while (true) {
      try {
        return attempt.get();
      } catch (ClientError error) {
        boolean passing =
            error.code() == ErrorCode.UNAVAILABLE || error.code() == ErrorCode.OUTCOME_UNKNOWN;
        if (nemesis == null || !passing || site.world.millis() > limit) {
          throw error;
        }
        site.world.sleep(100);
      }
    }
  }
}
