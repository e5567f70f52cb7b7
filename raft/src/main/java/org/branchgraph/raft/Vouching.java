package org.branchgraph.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.log.Member;
import org.branchgraph.raft.consensus.Signal;
import org.branchgraph.raft.format.Envelope;
import org.branchgraph.raft.format.Introduction;

/**
 * Keeps a member out of its group until the others have confirmed that its disk forgot nothing.
 * Until then it writes no promise, so its counter cannot catch up with what they remember.
 */
final class Vouching {
  /** How long to wait for the rest, once a majority has answered. Longer than the news takes. */
  private static final int PATIENCE_TICKS = 3 * Driver.TICKS_PER_SECOND / 2;

  private static final int ABSENCE_TICKS = 3 * Driver.TICKS_PER_SECOND;
  private static final Signal SIGNAL = Signal.getDefaultInstance();

  private final Member self;
  private final EntryLog entries;
  private final Ledger ledger;
  private final Host host;
  private final Driver driver;
  private final Map<Member, Long> lastHeardTick = new LinkedHashMap<>();
  private final Map<Member, Long> checked = new HashMap<>();
  private final Set<String> unreachable = new HashSet<>();
  private final Set<Member> introduced = new LinkedHashSet<>();
  private long ticks;
  private boolean vouched;

  Vouching(Member self, EntryLog entries, Host host, Driver driver) {
    this.self = self;
    this.entries = entries;
    this.host = host;
    this.driver = driver;
    ledger = entries.ledger();
  }

  /** Sends anything, with the counters that let the recipient check both disks. */
  void send(Member to, Envelope.Builder envelope, boolean urgent) {
    envelope
        .setGroup(ledger.group())
        .setFrom(self.getIncarnation())
        .setTo(to.getIncarnation())
        .setCounter(ledger.durableCounter())
        .setHeard(ledger.heardFrom(to))
        .setChecked(checked.getOrDefault(to, 0L));
    driver.send(to.getNode(), envelope.build(), urgent);
  }

  /** Takes an envelope as testimony. Returns false if it shows that writes were forgotten. */
  boolean admit(Member sender, Envelope envelope) {
    long counter = ledger.counter();
    if (envelope.getHeard() > counter) {
      host.alarm()
          .outdated(
              "%s has seen write %d of this node in group %d, but the log here ends at write %d"
                  .formatted(sender.getNode(), envelope.getHeard(), ledger.group(), counter));
      return false;
    } else if (ledger.leftOut(envelope.getHeard())) {
      // Too late to step aside: others may rely on what this member has promised since.
      send(sender, Envelope.newBuilder().setForsaken(SIGNAL), true);
      return false;
    }
    checked.put(sender, envelope.getHeard());
    ledger.hear(sender, envelope.getCounter(), envelope.getChecked());
    lastHeardTick.put(sender, ticks);
    if (envelope.hasGreeting()) {
      Introduction.Builder known = Introduction.newBuilder().addAllPeers(MemberNames.of(others()));
      send(sender, Envelope.newBuilder().setNews(known), true);
    } else if (!vouched) {
      introduced.addAll(MemberNames.parse(envelope.getNews().getPeersList()));
      introduced.remove(self);
    }
    return true;
  }

  void unreachable(String node) {
    if (!vouched) {
      unreachable.add(node);
    }
  }

  /** A witness need not be in the configuration known here, which may be long out of date. */
  boolean isVouchedFor() {
    if (vouched) {
      return true;
    }
    List<Member> others = others();
    int witnesses = lastHeardTick.size();
    boolean majority = witnesses >= (others.size() + 1) / 2;
    // A member with no state cannot ask, but in time any witness in reach sends it news.
    boolean allInReach =
        entries.baseIndex() > 0
            && others.stream()
                .allMatch(
                    each ->
                        lastHeardTick.containsKey(each) || unreachable.contains(each.getNode()));
    // So many that one of them was in every majority that this member was in.
    boolean everyWitness = others.isEmpty() || witnesses > others.size() / 2;
    vouched =
        majority
            && (allInReach || ticks > PATIENCE_TICKS)
            && (everyWitness || !host.doubts().include(ledger.group()));
    if (vouched) {
      host.doubts().clear(ledger.group());
    }
    return vouched;
  }

  boolean isAnyMemberAbsent() {
    return others().stream()
        .anyMatch(other -> ticks - lastHeardTick.getOrDefault(other, 0L) > ABSENCE_TICKS);
  }

  /** Followers exchange nothing but news, and any of them may be the only witness in reach. */
  void tick(boolean news) {
    ticks++;
    if (!vouched) {
      greet();
    } else if (news) {
      List<Member> others = others();
      for (Member other : others) {
        send(other, Envelope.newBuilder().setNews(Introduction.getDefaultInstance()), false);
      }
      lastHeardTick.keySet().retainAll(others);
      checked.keySet().retainAll(others);
      ledger.forgetFormerMembers(others);
    }
  }

  /** Asks those who have not answered yet. */
  void greet() {
    Set<Member> asked = new LinkedHashSet<>(others());
    asked.removeAll(lastHeardTick.keySet());
    if (ticks > PATIENCE_TICKS && !voters().contains(self)) {
      // Only the leader writes to a joiner, and those whom its snapshot names may all have left.
      asked.addAll(lastHeardTick.keySet());
      asked.addAll(introduced);
    }
    asked.forEach(other -> send(other, Envelope.newBuilder().setGreeting(SIGNAL), true));
  }

  private List<Member> voters() {
    return entries.votersAt(entries.lastIndex());
  }

  private List<Member> others() {
    List<Member> others = new ArrayList<>(voters());
    others.remove(self);
    return others;
  }
}
