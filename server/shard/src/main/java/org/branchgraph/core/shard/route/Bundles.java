package org.branchgraph.core.shard.route;

import com.google.common.collect.Multimaps;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.BundleReply;
import org.branchgraph.core.shard.BundleRequest;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.ShardCalls;
import org.jspecify.annotations.Nullable;

/**
 * Calls many shards with one message to each node. The node hands each call to its shard's lane,
 * and answers when all have ended. Each still succeeds or fails by itself.
 */
public final class Bundles {
  /** Fewer calls go by themselves, since a bundle costs them a hop between lanes. */
  private static final int CALLS_MIN = 4;

  /** Among so many calls, the packets cost more than the hops, and even two share a bundle. */
  private static final int WIDE_CALLS = 32;

  private static final int BYTES_MAX = 1 << 20;

  /** A request for a shard, and the node that is thought to lead it. */
  public record Call<Q>(String node, int shard, Q request) {}

  private final Router router;

  public Bundles(Router router) {
    this.router = router;
  }

  /** Has the lane take bundles of the calls that go to many shards at once. */
  public static void serve(Rpc rpc) {
    List.of(
            ShardCalls.COMMIT,
            ShardCalls.DECIDE,
            ShardCalls.REFUSE,
            ShardCalls.LEADER_STATUS,
            ShardCalls.ADMIN_COMMAND)
        .forEach(
            method -> rpc.serve(bundled(method), (slot, bundle) -> answer(rpc, method, bundle)));
  }

  /**
   * Sends each request once. The replies are in the order of the calls.
   *
   * @param tries how many have gone unanswered before, which lengthens the wait
   */
  public <Q extends MessageLite, R extends MessageLite> List<Promise<R>> sendOnce(
      List<Call<Q>> calls, Method<Q, R> method, Deadline deadline, int tries) {
    Map<Integer, Promise<R>> bundled = sendBundles(calls, method, deadline, tries);
    List<Promise<R>> replies = new ArrayList<>(calls.size());
    for (Call<Q> call : calls) {
      Promise<R> reply = bundled.get(call.shard());
      if (reply == null) {
        Deadline patience = router.oneTry(deadline, tries, call.request());
        reply = router.send(call.node(), call.shard(), method, call.request(), patience);
      }
      replies.add(reply);
    }
    return replies;
  }

  /** As {@link Router#leaderCall} for each of the shards, in their order. */
  public <Q extends MessageLite, R extends MessageLite> List<Promise<R>> callLeaders(
      List<Integer> shards, Method<Q, R> method, Q request, Deadline deadline) {
    IntFunction<Promise<R>> alone =
        shard -> router.lane().spawn(() -> router.leaderCall(shard, method, request, deadline));
    return callLeaders(shards, method, request, deadline, alone);
  }

  /** Waits for {@link #callLeaders}, and throws if a shard has split off part of the layer. */
  public <Q extends MessageLite> List<ReplicaStatus> statusesOf(
      int layer,
      List<Shard> shards,
      Method<Q, ReplicaStatus> method,
      Q request,
      Deadline deadline) {
    List<Promise<ReplicaStatus>> replies =
        callLeaders(shards.stream().map(Shard::getId).toList(), method, request, deadline);
    List<ReplicaStatus> statuses = new ArrayList<>(shards.size());
    for (Shard shard : shards) {
      statuses.add(router.requireUnsplit(layer, shard, replies.get(statuses.size()).await()));
    }
    return statuses;
  }

  /** The function calls a shard that is in no bundle, or whose call there is worth repeating. */
  <Q extends MessageLite, R extends MessageLite> List<Promise<R>> callLeaders(
      List<Integer> shards,
      Method<Q, R> method,
      Q request,
      Deadline deadline,
      IntFunction<Promise<R>> alone) {
    List<Call<Q>> calls = new ArrayList<>(shards.size());
    for (int shard : shards) {
      if (shards.size() >= CALLS_MIN && router.likelyLeaderOf(shard) instanceof String leader) {
        calls.add(new Call<>(leader, shard, request));
      }
    }
    Map<Integer, Promise<R>> bundled = sendBundles(calls, method, deadline, 0);
    List<Promise<R>> replies = new ArrayList<>(shards.size());
    for (int shard : shards) {
      Promise<R> first = bundled.get(shard);
      Promise<R> reply = first == null ? alone.apply(shard) : new Promise<>();
      if (first != null) {
        first.onDone(done -> reply.follow(isWorthRepeating(done) ? alone.apply(shard) : done));
      }
      replies.add(reply);
    }
    return replies;
  }

  private static boolean isWorthRepeating(Promise<?> reply) {
    return reply.failure() instanceof Failure failure && failure.isTransient();
  }

  /** Leaves out the calls that go by themselves. */
  private static <Q extends MessageLite> List<List<Call<Q>>> bundlesAmong(List<Call<Q>> calls) {
    List<List<Call<Q>>> bundles = new ArrayList<>();
    for (Collection<Call<Q>> ofNode : Multimaps.index(calls, Call::node).asMap().values()) {
      long bytes = BYTES_MAX + 1;
      for (Call<Q> call : ofNode) {
        int size = call.request().getSerializedSize();
        if (bytes + size > BYTES_MAX) {
          bundles.add(new ArrayList<>());
          bytes = 0;
        }
        bundles.getLast().add(call);
        bytes += size;
      }
    }
    bundles.removeIf(bundle -> bundle.size() < (calls.size() < WIDE_CALLS ? CALLS_MIN : 2));
    return bundles;
  }

  /** Sends the calls that are worth bundling, and returns their replies by shard. */
  private <Q extends MessageLite, R extends MessageLite> Map<Integer, Promise<R>> sendBundles(
      List<Call<Q>> calls, Method<Q, R> method, Deadline deadline, int tries) {
    if (calls.size() < CALLS_MIN) {
      return Map.of();
    }
    Map<Integer, Promise<R>> replies = new HashMap<>();
    for (List<Call<Q>> some : bundlesAmong(calls)) {
      BundleRequest.Builder bundle = BundleRequest.newBuilder();
      some.forEach(
          call -> bundle.addShards(call.shard()).addRequests(call.request().toByteString()));
      Deadline patience = router.oneTry(deadline, tries, bundle.build());
      bundle.setPatienceMillis(patience.millisLeft());
      Call<Q> first = some.getFirst();
      Promise<BundleReply> all =
          router.send(first.node(), first.shard(), bundled(method), bundle.build(), patience);
      for (int i = 0; i < some.size(); i++) {
        replies.put(some.get(i).shard(), replyTo(some.get(i), method, all, i));
      }
    }
    return replies;
  }

  private <R extends MessageLite> Promise<R> replyTo(
      Call<?> call, Method<?, R> method, Promise<BundleReply> all, int index) {
    Promise<R> reply = new Promise<>();
    all.onDone(
        done -> {
          Failure failure =
              done.failure() == null ? failureOf(done.await().getAnswers(index)) : done.failure();
          router.noteReply(call.node(), call.shard(), failure);
          if (failure == null) {
            reply.complete(Protos.parse(method.reply(), done.await().getAnswers(index).getReply()));
          } else {
            reply.fail(failure);
          }
        });
    return reply;
  }

  private static @Nullable Failure failureOf(BundleReply.Answer answer) {
    return answer.getFailure().isEmpty()
        ? null
        : Failure.Kind.valueOf(answer.getFailure()).because(answer.getReason());
  }

  private static <Q extends MessageLite, R extends MessageLite> BundleReply answer(
      Rpc rpc, Method<Q, R> method, BundleRequest bundle) {
    Deadline patience = rpc.lane().deadline(bundle.getPatienceMillis());
    List<Promise<R>> replies = new ArrayList<>(bundle.getShardsCount());
    for (int i = 0; i < bundle.getShardsCount(); i++) {
      int shard = bundle.getShards(i);
      Q request = Protos.parse(method.request(), bundle.getRequests(i));
      Promise<R> reply = new Promise<>();
      replies.add(reply);
      // A task for each, so that this lane's own shards do not make one long step.
      rpc.lane()
          .execute(() -> reply.follow(rpc.call(rpc.self(), shard, method, request, patience)));
    }
    BundleReply.Builder all = BundleReply.newBuilder();
    for (Promise<R> reply : replies) {
      BundleReply.Answer.Builder answer = BundleReply.Answer.newBuilder();
      all.addAnswers(
          reply.settle() instanceof Failure failure
              ? answer.setFailure(failure.kind().name()).setReason(failure.getMessage())
              : answer.setReply(reply.await().toByteString()));
    }
    return all.build();
  }

  private static Method<BundleRequest, BundleReply> bundled(Method<?, ?> method) {
    return new Method<>(nameFor(method.name()), BundleRequest.parser(), BundleReply.parser());
  }

  /** The name of the call that bundles those of this name. */
  public static String nameFor(String method) {
    return method + ".bundle";
  }
}
