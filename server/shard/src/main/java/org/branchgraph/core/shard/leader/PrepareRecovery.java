package org.branchgraph.core.shard.leader;

import static org.branchgraph.core.shard.ShardCalls.COORDINATES;

import com.google.protobuf.BoolValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.CommitAttempt;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.CoordinatesRequest;
import org.branchgraph.core.shard.Prepared;
import org.branchgraph.core.shard.RecoveryParticipants;
import org.branchgraph.core.shard.Refusal;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.route.Outcomes;
import org.branchgraph.core.shard.state.Locks;
import org.branchgraph.core.shard.state.Prepares;

/**
 * Settles prepares that have been left waiting, so that a dead gateway blocks nobody. One for each
 * lane.
 *
 * <p>After a second it asks the gateway, and leaves the commit alone while that is at work on it.
 * Recovering would abort a commit that is only slow, and bind prepares that the gateway may want to
 * withdraw. Otherwise the {@link RecoveryParticipants} ask all participants and tell all, and the
 * other participants ask only the keepers.
 */
public final class PrepareRecovery {
  public static final long PERIOD_MILLIS = 250;

  private static final int PERIODS_OF_PATIENCE = 3;
  private static final long TRY_MILLIS = 2000;

  /** Sending a prepare can take this long for each of its bytes, on a slow link. */
  private static final int BYTES_PER_PERIOD = 1 << 20;

  private static final long GATEWAY_MILLIS = 400;

  /** After an election, the gateway may well be the node that fell silent. */
  private static final long EARLY_GATEWAY_MILLIS = 25;

  /** A gateway that did not answer is not asked about its other commits for so long. */
  private static final long SILENT_MILLIS = 1000;

  /** Thousands of recoveries at once would all run out of time, and all begin again. */
  private static final int UNDER_WAY_MAX = 256;

  /** Likewise, no more begin while so many shards are being asked. */
  private static final int ASKED_MAX = 4096;

  /** A prepare on a shard that this lane leads. */
  private record Overdue(int shard, Prepares.Undecided prepare) {}

  private final Rpc rpc;
  private final Lane lane;
  private final Clock clock;
  private final Outcomes outcomes;
  private final Set<CommitAttempt> underWay = new HashSet<>();
  private final Set<String> silentGateways = new HashSet<>();
  private Map<Locks.Hold, Integer> periodsWaited = new HashMap<>();
  private int asked;

  public PrepareRecovery(Rpc rpc, Clock clock, Outcomes outcomes) {
    this.rpc = rpc;
    this.clock = clock;
    this.outcomes = outcomes;
    lane = rpc.lane();
  }

  /** Followers count the wait too, so that a new leader starts at once. */
  public void inspect(List<Replica> replicas) {
    Map<Locks.Hold, Integer> waited = new HashMap<>();
    for (Replica replica : replicas) {
      replica
          .state()
          .prepares
          .all()
          .forEach(each -> waited.put(each.hold(), periodsWaited(each) + 1));
    }
    periodsWaited = waited;
    recoverOverdue(replicas, false);
  }

  /** For a new leader: the decisions that waited for the last one's next entry are lost. */
  public void recoverInherited(Replica replica) {
    recoverOverdue(List.of(replica), true);
  }

  private void recoverOverdue(List<Replica> replicas, boolean inherited) {
    Map<CommitAttempt, List<Overdue>> overdue = new LinkedHashMap<>();
    for (Replica replica : replicas) {
      ShardLeader leader = replica.leader();
      for (Prepares.Undecided each : replica.state().prepares.all()) {
        if (leader != null
            && !leader.isInLine(each)
            && (isOverdue(each) || (inherited && isSmall(each.prepared())))) {
          overdue
              .computeIfAbsent(
                  CommitAttempt.of(each.prepared().getRequest()), unused -> new ArrayList<>())
              .add(new Overdue(replica.id(), each));
        }
      }
    }
    // In the same order, all participants would work on the same few commits.
    List<List<Overdue>> commits = new ArrayList<>(overdue.values());
    Collections.shuffle(commits, lane.random());
    commits.forEach(this::recover);
  }

  /**
   * A follower may apply a prepare only once it is elected, so one first seen goes by its stamp.
   */
  private int periodsWaited(Prepares.Undecided prepare) {
    long age = (clock.now() - prepare.prepared().getStamp()) / Stamps.MILLISECOND / PERIOD_MILLIS;
    return periodsWaited.getOrDefault(prepare.hold(), Math.clamp(age, 0, PERIODS_OF_PATIENCE + 1));
  }

  private boolean isOverdue(Prepares.Undecided prepare) {
    return periodsWaited(prepare) > patience(prepare.prepared());
  }

  /** Cheap to settle, and to send again should that abort it. */
  private static boolean isSmall(Prepared prepared) {
    CommitRequest request = prepared.getRequest();
    List<Integer> participants = request.getParticipantsList();
    return patience(prepared) == PERIODS_OF_PATIENCE
        && !request.getOnlyKeepers()
        && RecoveryParticipants.among(participants).size() == participants.size();
  }

  private static int patience(Prepared prepared) {
    return PERIODS_OF_PATIENCE + prepared.getSerializedSize() / BYTES_PER_PERIOD;
  }

  /** Takes this lane's parts of one attempt. */
  private void recover(List<Overdue> parts) {
    CommitRequest request = parts.getFirst().prepare().prepared().getRequest();
    CommitAttempt attempt = CommitAttempt.of(request);
    if (underWay.size() >= UNDER_WAY_MAX || asked >= ASKED_MAX || !underWay.add(attempt)) {
      return;
    }
    // Before format 5 every prepare listed all, but there too only the keepers need ask all.
    List<Integer> keepers = RecoveryParticipants.among(request.getParticipantsList());
    Prepared kept =
        parts.stream()
            .filter(part -> keepers.contains(part.shard()))
            .map(part -> part.prepare().prepared())
            .findFirst()
            .orElse(null);
    int calls = kept == null ? keepers.size() : kept.getRequest().getParticipantsCount();
    boolean wide = kept == null || calls > keepers.size();
    boolean early = !isOverdue(parts.getFirst().prepare());
    asked += calls;
    lane.start(
            () -> {
              if (isCoordinated(request, early)) {
                return;
              }
              try {
                outcomes.findParticipants(
                    kept == null ? request : kept.getRequest(), lane.deadline(TRY_MILLIS));
                if (kept == null) {
                  learnFrom(keepers, parts);
                } else {
                  outcomes.settle(kept, lane.deadline(TRY_MILLIS + calls));
                }
              } finally {
                if (wide) {
                  // Asking again at once would keep all of its shards, or both keepers, busy.
                  parts.forEach(part -> periodsWaited.replace(part.prepare().hold(), 0));
                }
              }
            })
        .onDone(
            unused -> {
              underWay.remove(attempt);
              asked -= calls;
            });
  }

  /** Only advice: an attempt may safely be recovered at any time. */
  private boolean isCoordinated(CommitRequest request, boolean early) {
    String gateway = request.getGateway();
    if (gateway.isEmpty() || silentGateways.contains(gateway)) {
      return false;
    }
    CoordinatesRequest question =
        CoordinatesRequest.newBuilder()
            .setId(request.getId())
            .setAttempt(request.getAttempt())
            .build();
    Deadline patience = lane.deadline(GATEWAY_MILLIS);
    Promise<BoolValue> answer =
        rpc.relays().call(gateway, request.getGatewaySlot(), COORDINATES, question, patience);
    if (early && !answer.endsBy(lane.deadline(EARLY_GATEWAY_MILLIS))) {
      return false;
    } else if (answer.settle() == null) {
      return answer.await().getValue();
    } else if (silentGateways.add(gateway)) {
      lane.schedule(SILENT_MILLIS, () -> silentGateways.remove(gateway));
    }
    return false;
  }

  /** Keepers that have prepared and know no more will recover the attempt themselves. */
  private void learnFrom(List<Integer> keepers, List<Overdue> parts) {
    Prepared prepared = parts.getFirst().prepare().prepared();
    CommitAttempt attempt = CommitAttempt.of(prepared.getRequest());
    Refusal refusal = attempt.refusal(Refusal.Effect.BIND, prepared.getStamp());
    Outcomes.Finding finding = outcomes.ask(refusal, keepers, lane.deadline(TRY_MILLIS)).await();
    if (finding.decided()) {
      List<Integer> own = parts.stream().map(Overdue::shard).toList();
      outcomes.announce(attempt.decided(finding.stamp()), own);
    }
  }
}
