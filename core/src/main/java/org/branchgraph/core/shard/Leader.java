package org.branchgraph.core.shard;

import static org.branchgraph.core.runtime.Failure.Kind.ALREADY_EXISTS;
import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.LOCKED;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Messages;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.jspecify.annotations.Nullable;

/**
 * What a replica does only while it leads: it decides what goes into the log. One for each term.
 */
final class Leader {
  private static final long LOCK_WAIT_MILLIS = 2000;

  final Proposer proposer;
  final LockManager lockManager;

  private final Replica replica;
  private final ShardState state;
  private final Locks locks;

  /** Refusals that are logged but not applied yet. */
  private final Map<CommitId, Integer> refusing = new HashMap<>();

  /** The layers on which a staged commit is waiting for all others to end. */
  private final IntSet closing = new IntOpenHashSet();

  /** Stages whose end is logged, and perhaps not applied yet. */
  private final LongSet abandoned = new LongOpenHashSet();

  private @Nullable Promise<Done> splitEnded;
  private boolean draining;

  Leader(Replica replica, Proposer proposer) {
    this.replica = replica;
    this.proposer = proposer;
    state = replica.state;
    locks = replica.locks;
    lockManager = new LockManager(replica.lane, locks, proposer);
  }

  /** Commits or prepares. Any failure but {@code NO_REPLY} means that it never will. */
  long commit(CommitRequest request) {
    Footprint footprint = Footprint.of(request);
    boolean closes = request.getStage() != 0 && closing.add(request.getLayer());
    try {
      Deadline patience = replica.lane.deadline(LOCK_WAIT_MILLIS);
      lockManager.admit(request, footprint, patience, () -> obstacle(request, footprint, closes));
    } finally {
      if (closes) {
        closing.remove(request.getLayer());
      }
    }
    if (footprint.hasOperations()) {
      return evaluate(request, footprint);
    }
    request.getChecksList().forEach(check -> validate(request, check));
    return append(request, footprint, Map.of());
  }

  /** Goes on with a commit that has conditions or adds. */
  private long evaluate(CommitRequest request, Footprint footprint) {
    Escrow escrow = new Escrow(replica, request);
    Map<ByteString, Version> sums;
    try {
      request.getChecksList().forEach(check -> validate(request, check));
      escrow.checkConditions();
      sums = escrow.sums();
    } catch (Failure refusal) {
      // It rests on commands that could yet be lost, and on there being no later leader.
      throw proposer.nextEntry().settle() == null
          ? refusal
          : WRONG_REPLICA.because("the leader of shard " + replica.id() + " has changed");
    }
    if (request.getParticipantsCount() > 0) {
      return append(request, footprint, Map.of());
    } else if (escrow.addingBefore(Long.MAX_VALUE) == null) {
      return append(request, footprint, sums);
    }
    // Its sums depend on undecided prepares, so it joins them, as a prepare that is sure to commit.
    long stamp =
        append(request.toBuilder().addParticipants(replica.id()).build(), footprint, Map.of());
    replica.lane.spawn(
        () -> {
          decide(Attempt.of(request).decided(stamp));
          return Done.DONE;
        });
    return stamp;
  }

  private long append(CommitRequest request, Footprint footprint, Map<ByteString, Version> sums) {
    long stamp = proposer.issue(Math.max(request.getAfter(), request.getId().getSent()));
    Locks.Hold hold = locks.take(request, footprint, stamp);
    hold.sums = sums;
    replica.load().noteCommit(footprint);
    Promise<Done> applied = proposer.append(command(request, stamp, sums.values()));
    applied.onDone(unused -> locks.release(hold));
    applied.await();
    return stamp;
  }

  /** Throws unless its reads hold. Null if nothing pending could change that, or its checks. */
  private Locks.@Nullable Hold obstacle(
      CommitRequest request, Footprint footprint, boolean closes) {
    awaitSplit();
    replica.requireHolds(footprint);
    replica.requireLive(request.getLayer());
    LayerHolds.requireWritable(state.layer(request.getLayer()));
    if (!closes && closing.contains(request.getLayer())) {
      throw LOCKED.because("a large commit is ahead of this one");
    } else if (closes && abandoned.contains(request.getStage())) {
      throw CONFLICT.because("the commit was given up");
    } else if (closes) {
      state.stages.requireOpen(request.getStage(), proposer.now());
    }
    requireWelcome(request);
    validateReads(request);
    Locks.Hold clash = locks.clashing(footprint, hold -> !hold.isLeaseOf(request.getClaim()));
    return clash == null && footprint.hasOperations()
        ? new Escrow(replica, request).obstacle()
        : clash;
  }

  private void requireWelcome(CommitRequest request) {
    CommitId id = request.getId();
    int refused = state.refusedUpTo(id);
    if (!refusing.isEmpty()) {
      refused = Math.max(refused, refusing.getOrDefault(id, 0));
    }
    if (refused == Attempt.ALL || id.getSent() + Attempt.ADMISSION_WINDOW < proposer.now()) {
      throw UNAVAILABLE.because("the commit arrived too late, and was refused");
    } else if (request.getAttempt() <= refused) {
      throw LOCKED.because("this attempt was given up");
    }
    proposer.requireRoom();
  }

  private void validateReads(CommitRequest request) {
    for (Reads reads : request.getReadsList()) {
      replica.requireRetained(reads.getSince());
      if (LayerScan.changed(replica, request.getLayer(), reads, Long.MAX_VALUE)) {
        throw CONFLICT.because("another commit changed what this transaction read; run it again");
      }
    }
  }

  private void validate(CommitRequest request, Check check) {
    boolean exists =
        check.hasRoom() ? existsWithRoom(request.getLayer(), check) : exists(request, check);
    if (exists != check.getExists()) {
      String id = Keys.entity(check.getKey());
      throw check.getExists()
          ? NOT_FOUND.because("there is no entity '" + id + "'; check the id, or create it")
          : ALREADY_EXISTS.because("the entity '" + id + "' exists already");
    }
  }

  private boolean exists(CommitRequest request, Check check) {
    int layer = request.getLayer();
    BooleanSupplier lookUp =
        () -> exists(check, LayerScan.present(replica, layer, Spans.of(check.getKey())));
    return state.stages.committed(layer).isEmpty()
        ? replica.rows.exists(request, check, lookUp)
        : lookUp.getAsBoolean();
  }

  /** The header and the props are one row, so their size costs no further look-up. */
  private boolean existsWithRoom(int layer, Check check) {
    Page body = LayerScan.present(replica, layer, Spans.upTo(check.getKey(), Part.PROP));
    long room = check.getRoom() - locks.propBytesAt(Keys.position(layer, check.getKey()));
    if (!body.getResume().isEmpty()
        || (body.getRecords().size() > room
            && Pages.retain(body, PageCursor::isLive).getRecords().size() > room)) {
      throw Failure.Kind.NEAR_LIMIT.because("an entity has large props");
    }
    return exists(check, body);
  }

  private static boolean exists(Check check, Page records) {
    return Messages.exists(records) ? PageCursor.of(records).isLive() : check.getInherited();
  }

  private static Command command(CommitRequest request, long stamp, Collection<Version> sums) {
    Command.Builder command = Command.newBuilder();
    if (request.getParticipantsCount() > 0) {
      return command.setPrepare(Prepared.newBuilder().setRequest(request).setStamp(stamp)).build();
    }
    return command
        .setCommit(
            Commit.newBuilder()
                .setLayer(request.getLayer())
                .setId(request.getId())
                .setAttempt(request.getAttempt())
                .setStamp(stamp)
                .setStage(request.getStage())
                .addAllWrites(request.getWritesList())
                .addAllWrites(sums))
        .build();
  }

  /** Whoever takes the locks next must stamp above this commit, even if it only read here. */
  void decide(Decision decision) {
    proposer.witness(decision.getStamp());
    Decision.Builder logged = decision.toBuilder();
    Prepares.Undecided prepare =
        state.prepares.get(new Attempt(decision.getId(), decision.getAttempt()));
    if (prepare != null) {
      if (decision.getStamp() != 0 && prepare.hold().footprint.hasOperations()) {
        logged.addAllSums(sumsInOrder(prepare, decision.getStamp()));
      }
      prepare.hold().decide();
    }
    proposer.append(Command.newBuilder().setDecision(logged).build()).await();
  }

  /** Waits for the adds that come before a prepare's. Empty if its decision is logged already. */
  private Collection<Version> sumsInOrder(Prepares.Undecided prepare, long stamp) {
    Locks.Hold hold = prepare.hold();
    CommitRequest request = prepare.prepared().getRequest();
    Deadline patience = replica.lane.deadline(LOCK_WAIT_MILLIS);
    while (hold.guardsReads()
        && state.layer(request.getLayer()).getLife() != LayerState.Life.DROPPED) {
      requireLeading();
      hold.committedAt = stamp;
      Escrow escrow = new Escrow(replica, request);
      Locks.Hold earlier = escrow.addingBefore(stamp);
      if (earlier == null) {
        hold.sums = escrow.sums();
        return hold.sums.values();
      }
      earlier.eased().await(patience, "an earlier transaction's decision");
    }
    requireLeading();
    return List.of();
  }

  /** Closes the door on a commit, and then says how far it had come. */
  Fate refuse(Refusal refusal) {
    if (refusal.hasAnchor()) {
      awaitSplit();
      replica.requireHolds(refusal.getAnchor());
    }
    Shard shard = replica.shard();
    CommitId id = refusal.getId();
    refusing.merge(id, refusal.getAttempt(), Math::max);
    proposer.append(Command.newBuilder().setRefusal(refusal).build()).await();
    refusing.remove(id, refusal.getAttempt());
    requireLeading();

    // In this order, because a decision moves a commit from the one place to the other.
    Fate.Builder fate = Fate.newBuilder().setShard(shard);
    for (Prepared each : state.prepares.of(id)) {
      Prepared.Builder brief = each.toBuilder();
      brief.getRequestBuilder().clearWrites().clearReads().clearChecks().clearOperations();
      fate.addPrepared(brief);
    }
    Decision committed = replica.outcomes.submit(refusal).await().get(id);
    requireLeading();
    if (committed != null) {
      fate.setCommitted(committed);
    } else if (refusal.getSince() < replica.horizon().getJournal()) {
      throw EXPIRED.because("the commit is too old for its outcome to be known");
    }
    return fate.build();
  }

  void upkeep(Upkeep upkeep) {
    awaitSplit();
    switch (upkeep.getKindCase()) {
      case CLOSE -> {
        proposer.advance(upkeep.getClose());
        proposer.nextEntry().await();
      }
      case REWRITE -> rewrite(upkeep.getRewrite());
      case LAYER ->
          log(Upkeep.newBuilder().setLayer(upkeep.getLayer().toBuilder().setSince(proposer.now())));
      case SPLIT -> split(upkeep.getSplit().getChild());
      case STAGING -> stage(upkeep.getStaging());
      case HORIZON, DRAIN, KIND_NOT_SET -> log(upkeep.toBuilder());
    }
  }

  private void stage(Staging staging) {
    proposer.requireRoom();
    if (staging.getAbandon()) {
      abandoned.add(staging.getId());
    }
    log(Upkeep.newBuilder().setStaging(staging));
    if (staging.getAbandon()) {
      abandoned.remove(staging.getId());
      return;
    }
    state.stages.requireOpen(staging.getId(), proposer.now());
  }

  /** Keeps committed stages draining, one piece at a time so that commits get in between. */
  void drain() {
    if (!draining && !state.stages.committed(0).isEmpty()) {
      draining = true;
      proposer
          .append(Command.newBuilder().setUpkeep(Upkeep.newBuilder().setDrain(true)).build())
          .onDone(
              done -> {
                draining = false;
                if (done.failure() == null) {
                  drain();
                }
              });
    }
  }

  private void rewrite(Rewrite rewrite) {
    proposer.requireRoom();
    for (List<Version> versions : List.of(rewrite.getPutsList(), rewrite.getRemovalsList())) {
      versions.forEach(
          each -> replica.requireHolds(Keys.position(rewrite.getLayer(), each.getKey())));
    }
    log(Upkeep.newBuilder().setRewrite(rewrite));
    if (!state.admits(rewrite)) {
      throw CONFLICT.because("a later job has taken over the branch, or it is gone");
    }
  }

  /** Prepares name their participants by shard, so none may be open across a split. */
  private void split(Shard proposed) {
    Shard shard = replica.shard();
    if (proposed.getFrom() == shard.getTo()) {
      return;
    }
    replica.requireHolds(proposed.getFrom());
    replica.requireHolds(proposed.getFrom() - 1);
    if (state.prepares.below(0) < proposer.now() - LOCK_WAIT_MILLIS * Stamps.MILLISECOND) {
      // The wait below holds up every commit, and those that it makes late leave more prepares.
      throw UNAVAILABLE.because("shard " + shard.getId() + " has prepares that are overdue");
    }
    Promise<Done> ended = new Promise<>();
    splitEnded = ended;
    try {
      Deadline patience = replica.lane.deadline(LOCK_WAIT_MILLIS);
      for (Locks.Hold open = locks.anyPrepare(); open != null; open = locks.anyPrepare()) {
        open.released.await(patience, "prepared transactions to end");
      }
      requireLeading();
      if (state.stages.inUse()) {
        throw UNAVAILABLE.because("shard " + shard.getId() + " is busy with a large commit");
      }
      Shard.Builder child = proposed.toBuilder().setTo(shard.getTo()).setParent(shard.getId());
      if (child.getMembersCount() == 0) {
        child.addAllMembers(replica.log().members());
      }
      log(Upkeep.newBuilder().setSplit(Split.newBuilder().setChild(child)));
      // The child needs its followers, who learn of a commit with the next entry.
      proposer.nextEntry();
    } finally {
      splitEnded = null;
      ended.complete(Done.DONE);
    }
  }

  private void log(Upkeep.Builder upkeep) {
    proposer.append(Command.newBuilder().setUpkeep(upkeep).build()).await();
  }

  private void awaitSplit() {
    while (splitEnded != null) {
      splitEnded.await();
    }
    requireLeading();
  }

  void requireLeading() {
    if (!equals(replica.leader())) {
      throw WRONG_REPLICA.because("the leader of shard " + replica.id() + " has changed");
    }
  }
}
