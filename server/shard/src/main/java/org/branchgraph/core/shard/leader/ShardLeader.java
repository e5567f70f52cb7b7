package org.branchgraph.core.shard.leader;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.LOCKED;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_SHARD;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.branchgraph.api.CommitId;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.Command;
import org.branchgraph.core.shard.CommitAttempt;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Decision;
import org.branchgraph.core.shard.Fate;
import org.branchgraph.core.shard.Headroom;
import org.branchgraph.core.shard.LoadCommand;
import org.branchgraph.core.shard.PackedPuts;
import org.branchgraph.core.shard.Prepared;
import org.branchgraph.core.shard.Refusal;
import org.branchgraph.core.shard.Replica;
import org.branchgraph.core.shard.Rewrite;
import org.branchgraph.core.shard.Split;
import org.branchgraph.core.shard.Stamped;
import org.branchgraph.core.shard.Writes;
import org.branchgraph.core.shard.read.ReplicaRecords;
import org.branchgraph.core.shard.read.Watches;
import org.branchgraph.core.shard.state.LayerHolds;
import org.branchgraph.core.shard.state.Locks;
import org.branchgraph.core.shard.state.Prepares;
import org.branchgraph.core.shard.state.ReadWriteSet;
import org.branchgraph.core.shard.state.ShardState;
import org.branchgraph.core.shard.witness.Enrolment;
import org.branchgraph.core.shard.witness.Notices;
import org.branchgraph.core.store.CacheMiss;
import org.jspecify.annotations.Nullable;

/**
 * What a replica does only while it leads: it decides what goes into the log. One for each term.
 */
public final class ShardLeader {
  private static final long LOCK_WAIT_MILLIS = 2000;

  /** A larger commit is likely to miss some row, and would then be checked twice. */
  private static final int POSITIONS_AT_ONCE = 64;

  /** Reads wait for a larger prepare to be applied, and do not search it. */
  private static final int DECIDED_BYTES_MAX = 16 << 10;

  /** Every replica keeps each in memory, and after a fault each must be settled. */
  private static final int PREPARES_MAX = 16_384;

  public final Proposer proposer;
  public final LockManager lockManager;
  public final ForkClosings forkClosings;

  private final Replica replica;
  private final Lane lane;
  private final ReplicaRecords records;
  private final Watches watches;
  private final LongConsumer tokenCheck;
  private final Notices notices;
  private final ShardState state;
  private final Locks locks;

  /** The stamps of the prepares that are logged but not applied yet. */
  private final Map<CommitAttempt, Long> preparing = new HashMap<>();

  /** The layer of each staged commit that is waiting for all others to end. */
  private final Multiset<Integer> closing = HashMultiset.create();

  private final StageCommands stageCommands;
  private final SumLine sumLine;
  private final OutcomeLookups fates;
  private @Nullable Promise<Done> splitEnded;

  public ShardLeader(
      Replica replica,
      Lane lane,
      ReplicaRecords records,
      Locks locks,
      Watches watches,
      Headroom headroom,
      LongConsumer tokenCheck,
      Notices notices,
      Proposer proposer) {
    this.replica = replica;
    this.lane = lane;
    this.records = records;
    this.locks = locks;
    this.watches = watches;
    this.tokenCheck = tokenCheck;
    this.notices = notices;
    this.proposer = proposer;
    state = records.state();
    lockManager = new LockManager(lane, locks, proposer);
    sumLine = new SumLine(lane, records, locks, this);
    stageCommands = new StageCommands(replica, headroom, this);
    fates = new OutcomeLookups(replica, lane, state, this);
    forkClosings = new ForkClosings(replica, lane, state, this);
  }

  /**
   * Commits or prepares. Any failure but {@code NO_REPLY} means that it never will. It does not
   * wait: a commit that has to gets a fiber.
   */
  public Promise<Stamped> commit(CommitRequest request) {
    if (ReadWriteSet.isLarge(request)) {
      Promise<ReadWriteSet> large = lane.offload(() -> ReadWriteSet.of(request));
      return lane.spawn(() -> commitInTurn(request, large.await()).await());
    }
    ReadWriteSet readWriteSet = ReadWriteSet.of(request);
    return admitsAtOnce(request, readWriteSet)
        ? append(request, readWriteSet, Map.of())
        : lane.spawn(() -> commitInTurn(request, readWriteSet).await());
  }

  /** Throws if the commit cannot be made now. If it returns false, it has changed nothing. */
  private boolean admitsAtOnce(CommitRequest request, ReadWriteSet readWriteSet) {
    if (splitEnded != null
        || readWriteSet.isTotal()
        || readWriteSet.hasOperations()
        || readWriteSet.size() > POSITIONS_AT_ONCE) {
      return false;
    }
    Validation validation =
        new Validation(replica, records, locks, watches, request, readWriteSet, false);
    try {
      if (obstacle(request, readWriteSet, validation) != null
          || !lockManager.isFirst(request, readWriteSet)
          || validation.failedCheck() != null) {
        return false;
      }
    } catch (CacheMiss e) {
      return false;
    } catch (Failure refusal) {
      lockManager.endLeases(readWriteSet, request.getClaim());
      throw refusal;
    }
    lockManager.endLeases(readWriteSet, request.getClaim());
    return true;
  }

  /** Waits for the commit's rows and its locks. */
  private Promise<Stamped> commitInTurn(CommitRequest request, ReadWriteSet readWriteSet) {
    records.rows().prefetch(request);
    boolean closes = request.getStage() != 0;
    if (closes) {
      closing.add(request.getLayer());
    }
    Failure refusal;
    try (Validation validation =
        new Validation(replica, records, locks, watches, request, readWriteSet, true)) {
      lockManager.admit(
          request,
          readWriteSet,
          lane.deadline(LOCK_WAIT_MILLIS),
          () -> awaitObstacle(request, readWriteSet, validation));
      refusal = validation.failedCheck();
    } finally {
      if (closes) {
        closing.remove(request.getLayer());
      }
    }
    if (refusal != null) {
      throw proven(refusal);
    }
    return readWriteSet.hasOperations()
        ? evaluate(request, readWriteSet)
        : append(request, readWriteSet, Map.of());
  }

  /** Waits for the rows that {@link #obstacle} needs, and for any split, and then calls it. */
  private Locks.@Nullable Hold awaitObstacle(
      CommitRequest request, ReadWriteSet readWriteSet, Validation validation) {
    while (true) {
      validation.lookAhead();
      awaitSplit();
      try {
        return obstacle(request, readWriteSet, validation);
      } catch (CacheMiss e) {
        validation.watchReads();
      }
    }
  }

  /**
   * A refusal is a read. It rests on commands that could yet be lost, and on there being no later
   * leader.
   */
  private Failure proven(Failure refusal) {
    return proposer.nextEntry().settle() == null ? refusal : deposed();
  }

  /** Goes on with a commit that has conditions or adds. */
  private Promise<Stamped> evaluate(CommitRequest request, ReadWriteSet readWriteSet) {
    Escrow escrow = new Escrow(records, locks, request);
    Map<ByteString, Version> sums;
    try {
      escrow.checkConditions();
      sums = escrow.sums();
    } catch (Failure refusal) {
      throw proven(refusal);
    }
    if (request.getParticipantsCount() > 0) {
      return append(request, readWriteSet, Map.of());
    } else if (escrow.addingBefore(Long.MAX_VALUE) == null) {
      return append(request, readWriteSet, sums);
    }
    // Its sums depend on undecided prepares, so it joins them, as a prepare that is sure to commit.
    Stamped prepared =
        append(request.toBuilder().addParticipants(replica.id()).build(), readWriteSet, Map.of())
            .await();
    lane.start(
        () ->
            Invariants.guard(() -> decide(CommitAttempt.of(request).decided(prepared.getStamp()))));
    return Promise.of(prepared);
  }

  private Promise<Stamped> append(
      CommitRequest request, ReadWriteSet readWriteSet, Map<ByteString, Version> sums) {
    return Invariants.guard(() -> stampAndLog(request, readWriteSet, sums));
  }

  private Promise<Stamped> stampAndLog(
      CommitRequest request, ReadWriteSet readWriteSet, Map<ByteString, Version> sums) {
    long stamp = proposer.issue(Math.max(request.getAfter(), request.getId().getSent()));
    Invariants.check(
        stamp > state.closed() && stamp > request.getAfter(),
        "a commit is stamped above what is closed, and what it has seen");
    Locks.Hold hold = locks.take(request, readWriteSet, stamp);
    hold.sums = sums;
    if (request.getParticipantsCount() > 0) {
      preparing.put(CommitAttempt.of(request), stamp);
    }
    replica.load().noteCommit(readWriteSet);
    // The witnesses hear of the stamp while the entry is on its way.
    notices.tell(state.progress(), stamp);
    Promise<Stamped> result = new Promise<>();
    proposer
        .append(command(request, stamp, sums))
        .onDone(
            applied -> {
              locks.release(hold);
              if (request.getParticipantsCount() > 0) {
                preparing.remove(CommitAttempt.of(request));
              }
              Failure failure = applied.failure();
              if (failure == null) {
                acknowledge(stamp, result);
              } else {
                result.fail(failure);
              }
            });
    if (request.getParticipantsCount() > 0 && request.getReadsCount() > 0) {
      // It is as slow as the slowest of its shards, and keeps writers waiting on all of them.
      proposer.hurry();
      lane.pace().noteStrongPrepare();
    }
    return result;
  }

  private void acknowledge(long stamp, Promise<Stamped> result) {
    Stamped reply = Stamped.newBuilder().setStamp(stamp).build();
    if (notices.tell(state.progress(), stamp) instanceof Promise<Done> told) {
      told.onDone(unused -> result.complete(reply));
    } else {
      result.complete(reply);
    }
  }

  /** Comes before any other answer that shows what has been committed. */
  public void awaitWitnesses() {
    awaitWitnesses(replica.lastCommit());
  }

  private void awaitWitnesses(long stamp) {
    if (notices.tell(state.progress(), stamp) instanceof Promise<Done> told) {
      told.await();
    }
  }

  /**
   * The lock that the commit must wait for, or null if there is none. Throws if the shard refuses
   * the commit, as when something that it read has changed.
   */
  private Locks.@Nullable Hold obstacle(
      CommitRequest request, ReadWriteSet readWriteSet, Validation validation) {
    replica.requireHolds(readWriteSet);
    if (request.hasIdPosition()) {
      replica.requireHolds(request.getIdPosition());
    }
    replica.requireLive(request.getLayer());
    requirePermitted(request);
    replica.eraCheck().requireWritable(state, request.getLayer());
    LayerHolds.requireWritable(state.layer(request.getLayer()));
    boolean closes = request.getStage() != 0;
    if (!closes && closing.contains(request.getLayer())) {
      throw LOCKED.because("a large commit is ahead of this one");
    } else if (closes) {
      stageCommands.requireOpen(request.getStage());
    }
    requireWelcome(request);
    validation.requireReadsHold();
    Locks.Hold clash = locks.clashing(readWriteSet, hold -> !hold.isLeaseOf(request.getClaim()));
    // A prepare that has been applied may have been acknowledged, at a stamp that is not known
    // here.
    if (clash == null
        && !request.getAfterAllAcknowledged()
        && locks.overwritesPrepare(readWriteSet, state.closed())) {
      throw Failure.Kind.UNORDERED.because("another commit of the same record is under way");
    }
    return clash == null && readWriteSet.hasOperations()
        ? new Escrow(records, locks, request).obstacle()
        : clash;
  }

  /** The gateway has checked the user's rights, but its copy of the catalog may be of any age. */
  private void requirePermitted(CommitRequest request) {
    tokenCheck.accept(request.getToken());
    long changedIn =
        Math.max(
            state.layer(request.getLayer()).getWritersChangedIn(),
            state.progress().getForgottenIn());
    if (request.getToken() != 0 && request.getPermittedIn() < changedIn) {
      throw WRONG_SHARD.because("this node has not heard who may write to the branch now");
    }
  }

  /** Throws if its id, its attempt or its time rules the commit out, or there is no room. */
  void requireWelcome(CommitRequest request) {
    CommitId id = request.getId();
    int refused = fates.refusedUpTo(id);
    if (refused == CommitAttempt.ALL
        || id.getSent() + CommitAttempt.ADMISSION_WINDOW < proposer.now()) {
      throw UNAVAILABLE.because("the commit arrived too late, and was refused");
    } else if (request.getAttempt() <= refused) {
      throw LOCKED.because("this attempt was given up");
    } else if (request.hasExpires() && proposer.hasPassed(request.getExpires())) {
      throw LOCKED.because("the commit reached its shard too late; try again");
    } else if ((request.getParticipantsCount() > 0 || request.getOperationsCount() > 0)
        && preparedAt(CommitAttempt.of(request)) != 0) {
      throw IdChecks.reused();
    } else if (state.prepares.hasOtherOwner(id, request.getClaim().getOwner())) {
      throw IdChecks.reused();
    }
    proposer.requireRoom();
    notices.requireInReach(state.progress());
    if (request.getParticipantsCount() > 0
        && state.prepares.all().size() + preparing.size() >= PREPARES_MAX) {
      throw Failure.Kind.OVERLOADED.because(
          "shard " + replica.id() + " is overloaded with undecided commits; try again later");
    }
  }

  /** 0 unless the attempt is prepared here, and undecided. */
  long preparedAt(CommitAttempt attempt) {
    Prepares.Undecided applied = state.prepares.get(attempt);
    return applied == null ? preparing.getOrDefault(attempt, 0L) : applied.prepared().getStamp();
  }

  private static Command command(CommitRequest request, long stamp, Map<ByteString, Version> sums) {
    Command.Builder command = Command.newBuilder();
    return request.getParticipantsCount() > 0
        ? command.setPrepare(Prepared.newBuilder().setRequest(request).setStamp(stamp)).build()
        : command
            .setCommit(Writes.commitOf(request, stamp, sums.isEmpty() ? List.of() : sums.values()))
            .build();
  }

  /** Whoever takes the locks next must stamp above this commit, even if it only read here. */
  public void decide(Decision decision) {
    CommitAttempt attempt = new CommitAttempt(decision.getId(), decision.getAttempt());
    requireFits(decision, attempt);
    proposer.witness(decision.getStamp());
    Prepares.Undecided prepare = state.prepares.get(attempt);
    if (prepare == null) {
      proposer.append(Command.newBuilder().setDecision(decision).build()).await();
    } else if (isInLine(prepare)) {
      return;
    } else if (decision.getStamp() != 0 && prepare.hold().readWriteSet.hasOperations()) {
      sumLine
          .join(
              prepare,
              decision.getStamp(),
              sums -> {
                requireFits(decision, attempt);
                return logDecision(prepare, decision.toBuilder().addAllSums(sums).build());
              })
          .await();
    } else {
      logDecision(prepare, decision).await();
    }
  }

  private Promise<Done> logDecision(Prepares.Undecided prepare, Decision decision) {
    CommitRequest request = prepare.prepared().getRequest();
    // Only the first decision is applied. The sums of adds are left to that, too.
    if (decision.getStamp() != 0
        && prepare.hold().guardsReads()
        && request.getStage() == 0
        && request.getOperationsCount() == 0
        && request.getSerializedSize() <= DECIDED_BYTES_MAX) {
      prepare.hold().decidedWrites = Writes.commitOf(request, decision.getStamp(), List.of());
    }
    prepare.hold().decide();
    return proposer.appendDecision(
        Command.newBuilder().setDecision(decision).build(), prepare.prepared());
  }

  /** A lower stamp was decided for an earlier commit with the same id. */
  private void requireFits(Decision decision, CommitAttempt attempt) {
    if (decision.getStamp() != 0 && decision.getStamp() < preparedAt(attempt)) {
      throw IdChecks.reused();
    }
  }

  /** Whether its decision is known here, and only waits for those of earlier adds. */
  boolean isInLine(Prepares.Undecided prepare) {
    return sumLine.has(prepare);
  }

  public Fate refuse(Refusal refusal) {
    if (refusal.hasAnchor()) {
      awaitSplit();
      replica.requireHolds(refusal.getAnchor());
    }
    Fate fate = fates.after(refusal).await();
    if (fate.hasCommitted() || fate.getPreparedCount() > 0) {
      awaitWitnesses();
    }
    return fate;
  }

  public void adminCommand(AdminCommand adminCommand) {
    awaitSplit();
    switch (adminCommand.getKindCase()) {
      case CLOSE -> {
        if (adminCommand.getForFork()) {
          forkClosings.close(adminCommand.getClose());
        } else {
          proposer.close(adminCommand.getClose()).await();
        }
      }
      case SENT -> {
        proposer.close(adminCommand.getSent().getStamp()).await();
        log(adminCommand.toBuilder());
      }
      case REWRITE -> rewrite(adminCommand.getRewrite());
      case LAYER -> {
        // Readers on the followers must hear of a deletion.
        proposer.spreadNext();
        log(
            AdminCommand.newBuilder()
                .setLayer(adminCommand.getLayer().toBuilder().setSince(proposer.now())));
        if (adminCommand.getLayer().hasHold()) {
          LayerHolds.requireRoomFor(
              adminCommand.getLayer(), state.layer(adminCommand.getLayer().getLayer()));
          // A large merge commits at a stamp that a barrier has closed.
          awaitWitnesses(state.progress().getClosed());
        }
      }
      case SPLIT -> split(adminCommand.getSplit().getChild());
      case STAGING -> stageCommands.stage(adminCommand.getStaging());
      case ENROLMENT -> enrol(adminCommand.getEnrolment());
      case LOAD -> advanceLoad(adminCommand.getLoad().toBuilder());
      case HORIZON, DRAIN, VERSION -> log(adminCommand.toBuilder());
      case KIND_NOT_SET -> throw UNAVAILABLE.because("this node does not know that command");
    }
  }

  private void advanceLoad(LoadCommand.Builder command) {
    if (command.getStep() == LoadCommand.Step.HOLD) {
      command.setReadableUntil(proposer.now());
    } else if (command.getStep() != LoadCommand.Step.INGEST) {
      proposer.spreadNext();
    }
    log(AdminCommand.newBuilder().setLoad(command));
    if (command.getStep() == LoadCommand.Step.OPEN) {
      awaitWitnesses(state.progress().getClosed());
    }
  }

  private void enrol(Enrolment enrolment) {
    if (!enrolment.equals(state.progress().getEnrolment())) {
      log(AdminCommand.newBuilder().setEnrolment(enrolment));
    }
    if (!enrolment.equals(state.progress().getEnrolment())) {
      throw CONFLICT.because("shard " + replica.id() + " has later witnesses");
    }
  }

  public void drain() {
    stageCommands.drain();
  }

  private void rewrite(Rewrite rewrite) {
    proposer.requireRoom();
    for (List<Version> versions : List.of(rewrite.getPutsList(), rewrite.getRemovalsList())) {
      versions.forEach(
          each -> replica.requireHolds(Keys.position(rewrite.getLayer(), each.getKey())));
    }
    PackedPuts.forOuterPositions(rewrite, replica::requireHolds);
    log(AdminCommand.newBuilder().setRewrite(rewrite));
    if (!state.admits(rewrite)) {
      throw CONFLICT.because("a later job has taken over the branch, or it is gone");
    } else if (rewrite.getStage() != 0 && !state.stages.wasCommitted(rewrite.getStage())) {
      throw CONFLICT.because("shard " + replica.id() + " has discarded the staged records");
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
      Deadline patience = lane.deadline(LOCK_WAIT_MILLIS);
      for (Locks.Hold open = locks.anyPrepare(); open != null; open = locks.anyPrepare()) {
        if (!proposer.awaitLock(open.released, patience)) {
          throw UNAVAILABLE.because("timed out waiting for prepared transactions to end");
        }
      }
      requireLeading();
      if (state.stages.inUse()) {
        throw UNAVAILABLE.because("shard " + shard.getId() + " is busy with a large commit");
      }
      Shard.Builder child = proposed.toBuilder().setTo(shard.getTo()).setParent(shard.getId());
      if (child.getMembersCount() == 0) {
        child.addAllMembers(replica.log().members());
      }
      // The child needs its followers.
      proposer.spreadNext();
      proposer.yielding(
          () -> log(AdminCommand.newBuilder().setSplit(Split.newBuilder().setChild(child))));
    } finally {
      splitEnded = null;
      ended.complete(Done.DONE);
    }
  }

  void log(AdminCommand.Builder adminCommand) {
    proposer.append(Command.newBuilder().setAdminCommand(adminCommand).build()).await();
  }

  void awaitSplit() {
    while (splitEnded != null) {
      splitEnded.await();
    }
    requireLeading();
  }

  public void requireLeading() {
    if (!equals(replica.leader())) {
      throw deposed();
    }
  }

  private Failure deposed() {
    return WRONG_REPLICA.because("the leader of shard " + replica.id() + " has changed");
  }
}
