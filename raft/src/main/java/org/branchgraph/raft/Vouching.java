package org.branchgraph.raft;

import com.google.common.collect.Lists;
import com.google.protobuf.Empty;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.branchgraph.core.log.Member;
import org.branchgraph.raft.Envelope.Kind;
import org.branchgraph.raft.format.Introduction;
import org.branchgraph.transport.Traffic;

/**
 * Keeps a member out of its group until the others have confirmed that its disk forgot nothing.
 * Until then it writes no promise, so its counter cannot catch up with what they remember.
 */
final class Vouching {
  /** How long to wait for the rest, once a majority has answered. Longer than the news takes. */
  private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final long NEWS_NANOS = TimeUnit.MILLISECONDS.toNanos(900);
  private static final long ABSENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final GroupMember member;
  private final long openedNanos = System.nanoTime();
  private final Map<Member, Long> lastHeardNanos = new ConcurrentHashMap<>();
  private final Map<Member, Long> checked = new ConcurrentHashMap<>();
  private final Set<String> unreachable = ConcurrentHashMap.newKeySet();
  private final Set<Member> introduced = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Void> vouched = new CompletableFuture<>();
  private long newsNanos = openedNanos;

  Vouching(GroupMember member) {
    this.member = member;
  }

  CompletableFuture<Void> vouched() {
    return vouched;
  }

  /**
   * Takes a message's envelope as testimony. Returns false if it shows that writes were forgotten.
   */
  boolean admit(Member sender, Envelope envelope) {
    Ledger ledger = member.entries().ledger();
    long counter = ledger.counter();
    if (member.isSilent()) {
      // It may have been erased, and its counter with it, since the message was addressed.
      return false;
    } else if (envelope.heard() > counter) {
      member
          .host()
          .alarm()
          .outdated(
              "%s has seen write %d of this node in group %d, but the log here ends at write %d"
                  .formatted(sender.getNode(), envelope.heard(), member.group(), counter));
      return false;
    } else if (ledger.leftOut(envelope.heard())) {
      // Too late to step aside: others may rely on what this member has promised since.
      send(Kind.FORSAKEN, List.of(sender));
      return false;
    }
    checked.put(sender, envelope.heard());
    ledger.hear(sender, envelope.counter(), envelope.checked());
    lastHeardNanos.put(sender, System.nanoTime());
    decide();
    return true;
  }

  long checked(Member witness) {
    return checked.getOrDefault(witness, 0L);
  }

  /** Its log has parted from the group's, which Raft can neither see nor mend. */
  void forsaken() {
    Ledger ledger = member.entries().ledger();
    Ledger.Receipt noted = ledger.update(state -> state.setForsaken(true));
    member.silence();
    Host host = member.host();
    host.workers()
        .execute(
            () -> {
              ledger.sync(noted);
              host.alarm().forsaken(member.group());
            });
  }

  void unreachable(String node) {
    if (!vouched.isDone()) {
      unreachable.add(node);
      decide();
    }
  }

  /** A member with no state cannot ask, but by now any witness in reach has sent it news. */
  boolean hasWaitedForWitnesses() {
    return System.nanoTime() - openedNanos > PATIENCE_NANOS;
  }

  boolean isAnyMemberAbsent() {
    return member.others().stream().anyMatch(other -> silenceNanos(other) > ABSENCE_NANOS);
  }

  /** Whether anything at all, however late, has just come from enough members to make a quorum. */
  boolean hearsMajority() {
    List<Member> others = member.others();
    return isMajority(
        others.stream().filter(each -> silenceNanos(each) < NEWS_NANOS).count(), others);
  }

  /** Asks those who have not answered yet. */
  void greet() {
    send(Kind.GREETING, member.others().stream().filter(other -> !hasAnswered(other)).toList());
    if (hasWaitedForWitnesses() && !member.members().contains(member.self())) {
      // Only the leader writes to a joiner, and those whom its snapshot names may all have left.
      send(
          Kind.GREETING,
          Stream.concat(lastHeardNanos.keySet().stream(), introduced.stream()).distinct().toList());
    }
    decide();
  }

  Introduction introduction() {
    List<String> names = PeerIds.names(Lists.transform(member.others(), PeerIds::of));
    return Introduction.newBuilder().addAllPeers(names).build();
  }

  void meet(Introduction introduction) {
    if (!vouched.isDone()) {
      PeerIds.members(PeerIds.parse(introduction.getPeersList())).stream()
          .filter(other -> !other.equals(member.self()))
          .forEach(introduced::add);
    }
  }

  /** Followers exchange nothing else, and any of them may be the only witness in reach. */
  void tick() {
    long now = System.nanoTime();
    if (!vouched.isDone()) {
      greet();
    } else if (now - newsNanos > NEWS_NANOS) {
      newsNanos = now;
      List<Member> others = member.others();
      send(Kind.NEWS, others);
      lastHeardNanos.keySet().retainAll(others);
      checked.keySet().retainAll(others);
      member.entries().ledger().forgetFormerMembers(others);
    }
  }

  private void send(Kind kind, List<Member> recipients) {
    for (Member other : recipients) {
      member
          .post()
          .tell(member, new Post.Route(other, Traffic.PULSE), kind, Empty.getDefaultInstance());
    }
  }

  private long silenceNanos(Member other) {
    return System.nanoTime() - lastHeardNanos.getOrDefault(other, openedNanos);
  }

  /** Together with this member. */
  private static boolean isMajority(long count, List<Member> others) {
    return count >= (others.size() + 1) / 2;
  }

  private boolean hasAnswered(Member other) {
    return lastHeardNanos.containsKey(other);
  }

  /** A witness need not be in the configuration known here, which may be long out of date. */
  private void decide() {
    if (vouched.isDone() || member.host().alarm().silenced()) {
      return;
    }
    List<Member> others = member.others();
    boolean majority = isMajority(lastHeardNanos.size(), others);
    boolean allInReach =
        others.stream()
            .allMatch(other -> hasAnswered(other) || unreachable.contains(other.getNode()));
    Doubts doubts = member.host().doubts();
    // So many that one of them was in every majority that this member was in.
    boolean everyWitness = others.isEmpty() || lastHeardNanos.size() > others.size() / 2;
    if (majority
        && (allInReach || hasWaitedForWitnesses())
        && (everyWitness || !doubts.include(member.group()))) {
      doubts.clear(member.group());
      vouched.complete(null);
    }
  }
}
