package org.branchgraph.sim.log;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;
import static org.branchgraph.sim.log.SimLog.ELECTION_MILLIS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.log.Entries.Entry;
import org.jspecify.annotations.Nullable;

/** What a member does for one term in which it leads. */
final class Leader {
  private static final long CATCH_UP_MILLIS = 5000;
  private static final long SNAPSHOT_RETRY_MILLIS = 500;
  private static final int NEARLY_CAUGHT_UP = 16;

  private static final class Follower {
    long matched;
    long sendAfter;
    long answeredMillis;
    long snapshotMillis = -SNAPSHOT_RETRY_MILLIS;
  }

  /** A change of voters. Its index is 0 until it is in the log. */
  private static final class Change {
    final List<Member> voters;
    final long limitMillis;
    final Promise<Done> result = new Promise<>();
    long index;

    Change(List<Member> voters, long limitMillis) {
      this.voters = List.copyOf(voters);
      this.limitMillis = limitMillis;
    }
  }

  private final SimLog log;
  private final Entries entries;
  private final long term;
  private final Map<Member, Follower> followers = new LinkedHashMap<>();

  /** Often well past an election, so that there are two who think that they lead. */
  private final long silenceMillisMax;

  private @Nullable Change change;

  Leader(SimLog log) {
    this.log = log;
    entries = log.entries;
    term = entries.term;
    silenceMillisMax = log.world.random().nextLong(ELECTION_MILLIS, 4 * ELECTION_MILLIS);
    track(entries.voters());
  }

  void append(List<Member> voters, byte @Nullable [] data) {
    entries.append(new Entry(term, voters, data));
    sendToAll();
    advance();
  }

  void tick() {
    long now = log.world.millis();
    if (now - heldByMajority(now, follower -> follower.answeredMillis) > silenceMillisMax) {
      log.stepDown(term);
      return;
    }
    if (change != null && change.index == 0 && now > change.limitMillis) {
      abandonChange();
    }
    sendToAll();
  }

  void answered(Member from, boolean matches, long index) {
    Follower follower = followers.get(from);
    if (follower == null) {
      return;
    }
    follower.answeredMillis = log.world.millis();
    if (matches) {
      follower.matched = Math.max(follower.matched, index);
      follower.sendAfter = follower.matched;
      advance();
    } else if (follower.sendAfter != Math.max(index, follower.matched)) {
      follower.sendAfter = Math.max(index, follower.matched);
      sendTo(from, follower);
    }
    if (!matches && follower.sendAfter < entries.base()) {
      offerSnapshot(from, follower);
    }
  }

  /** By an empty entry, which proves the same as a round of heartbeats. */
  Promise<Done> confirm() {
    append(entries.voters(), null);
    long index = entries.last();
    return log.lane.start(
        () -> {
          while (log.committed < index || entries.term != term) {
            if (!log.leads() || entries.term != term) {
              throw WRONG_REPLICA.because("this member does not lead");
            }
            log.lane.sleep(1);
          }
        });
  }

  List<Member> lagging() {
    return entries.voters().stream().filter(voter -> !keepsUp(voter)).toList();
  }

  Promise<Done> add(Member member) {
    List<Member> voters = new ArrayList<>(entries.voters());
    if (!voters.contains(member)) {
      voters.add(member);
    }
    return changeTo(voters);
  }

  Promise<Done> remove(Member member) {
    return changeTo(entries.voters().stream().filter(voter -> !voter.equals(member)).toList());
  }

  Promise<Done> handOver(Member member) {
    if (!entries.voters().contains(member) || !keepsUp(member)) {
      return refuse("that member is no voter, or lags");
    }
    if (!member.equals(log.self)) {
      log.stepDown(term);
      log.lane.schedule(2, () -> log.send(member, heir -> heir.campaign(true)));
    }
    return Promise.of(Done.DONE);
  }

  void abandonChange() {
    Change abandoned = endChange();
    if (abandoned != null) {
      abandoned.result.fail(UNAVAILABLE.because("the change of members did not finish"));
    }
  }

  private @Nullable Change endChange() {
    Change ended = change;
    change = null;
    followers.keySet().retainAll(entries.voters());
    return ended;
  }

  private Promise<Done> changeTo(List<Member> voters) {
    if (change != null || voters.isEmpty()) {
      return refuse("another change of members is under way, or none would be left");
    }
    Change started = new Change(voters, log.world.millis() + CATCH_UP_MILLIS);
    change = started;
    track(voters);
    sendToAll();
    advance();
    return started.result;
  }

  private static Promise<Done> refuse(String reason) {
    Promise<Done> refused = new Promise<>();
    refused.fail(UNAVAILABLE.because(reason));
    return refused;
  }

  private void track(List<Member> members) {
    for (Member member : members) {
      if (!member.equals(log.self) && !followers.containsKey(member)) {
        Follower follower = new Follower();
        follower.sendAfter = entries.last();
        follower.answeredMillis = log.world.millis();
        followers.put(member, follower);
      }
    }
  }

  private boolean keepsUp(Member member) {
    Follower follower = followers.get(member);
    return follower == null
        || (log.world.millis() - follower.answeredMillis < ELECTION_MILLIS
            && follower.matched > 0
            && follower.matched + NEARLY_CAUGHT_UP >= log.committed);
  }

  private void advance() {
    long durable = heldByMajority(entries.last(), follower -> follower.matched);
    if (durable > log.committed && entries.at(durable).term() == term) {
      log.commit(durable);
      sendToAll();
    }
    if (change != null && entries.at(log.committed).term() == term) {
      advanceChange(change);
    }
  }

  private void advanceChange(Change current) {
    if (current.index == 0) {
      if (current.voters.stream().allMatch(v -> entries.voters().contains(v) || keepsUp(v))) {
        current.index = entries.last() + 1;
        append(current.voters, null);
      }
    } else if (current.index <= log.committed) {
      endChange();
      if (!current.voters.contains(log.self)) {
        log.stepDown(term);
      }
      log.lane.execute(() -> current.result.complete(Done.DONE));
    }
  }

  /** The highest value that a majority of the voters has reached. */
  private long heldByMajority(long own, ToLongFunction<Follower> measure) {
    long[] values =
        entries.voters().stream()
            .map(followers::get)
            .mapToLong(follower -> follower == null ? own : measure.applyAsLong(follower))
            .sorted()
            .toArray();
    return values[(values.length - 1) / 2];
  }

  private void sendToAll() {
    followers.forEach(this::sendTo);
  }

  private void sendTo(Member member, Follower follower) {
    long previous = Math.clamp(follower.sendAfter, entries.base(), entries.last());
    Entry joint = entries.at(previous);
    List<Entry> sent = entries.after(previous);
    long commit = log.committed;
    log.send(member, other -> other.appended(log.self, term, previous, joint, sent, commit));
  }

  private void offerSnapshot(Member member, Follower follower) {
    if (log.world.millis() - follower.snapshotMillis >= SNAPSHOT_RETRY_MILLIS) {
      follower.snapshotMillis = log.world.millis();
      Snapshot snapshot = log.snapshot();
      log.send(member, other -> other.offered(log.self, term, snapshot));
    }
  }
}
