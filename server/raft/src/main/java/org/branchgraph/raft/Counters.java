package org.branchgraph.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.log.Member;
import org.branchgraph.raft.consensus.Signal;
import org.branchgraph.raft.format.Envelope;

/**
 * Puts the {@link GroupLedger}'s counters on a member's messages, and checks those that arrive. So
 * a disk that has forgotten writes is found out and replaced. Elections do not rely on that: see
 * {@link MemberRejoin}.
 */
final class Counters {
  private static final Signal SIGNAL = Signal.getDefaultInstance();

  /** How far a member has said that it is, and what it had last heard from this one. */
  private static final class Contact {
    long applied;
    long checked;
  }

  private final Member self;
  private final EntryLog entries;
  private final GroupLedger ledger;
  private final Alarm alarm;
  private final LaneDriver driver;
  private final Map<Member, Contact> contacts = new HashMap<>();
  private long toldCounter;
  private long syncedLeap;

  Counters(Member self, EntryLog entries, Alarm alarm, LaneDriver driver) {
    this.self = self;
    this.entries = entries;
    this.alarm = alarm;
    this.driver = driver;
    ledger = entries.ledger();
    toldCounter = ledger.durableCounter();
  }

  void send(Member to, Envelope.Builder envelope, boolean urgent) {
    envelope
        .setGroup(ledger.group())
        .setFrom(self.getIncarnation())
        .setTo(to.getIncarnation())
        .setCounter(ledger.durableCounter())
        .setHeard(ledger.heardFrom(to))
        .setChecked(contactWith(to).checked);
    driver.send(to.getNode(), envelope.build(), urgent);
  }

  void sendToOthers(Envelope.Builder envelope) {
    others().forEach(other -> send(other, envelope, true));
  }

  /** Returns false if the envelope shows that writes were forgotten. */
  boolean admit(Member sender, Envelope envelope) {
    long counter = ledger.counter();
    if (envelope.getHeard() > counter) {
      alarm.outdated(
          "%s has seen write %s of this node in group %s, but the log here ends at write %s"
              .formatted(sender.getNode(), envelope.getHeard(), ledger.group(), counter));
      return false;
    } else if (ledger.leftOut(envelope.getHeard())) {
      // Too late to step aside: others may rely on what this member has promised since.
      send(sender, Envelope.newBuilder().setForsaken(SIGNAL), true);
      return false;
    }
    Contact contact = contactWith(sender);
    contact.checked = envelope.getHeard();
    contact.applied = envelope.hasNews() ? envelope.getApplied() : contact.applied;
    ledger.hear(sender, envelope.getCounter(), envelope.getChecked());
    return true;
  }

  /** Raises the counter past that of every earlier copy of the folder, and returns it. */
  long outdateEarlierCopies() {
    return entries.raiseCounter();
  }

  /** Whether the other members' leaps are on disk. If not, it has them synced. */
  boolean storeLeaps() {
    long position = ledger.unsyncedLeap();
    if (position > syncedLeap) {
      syncedLeap = position;
      driver.syncInBackground(position);
    }
    return position == 0;
  }

  void noteAllWitnessesHeard() {
    ledger.omitGap();
  }

  /** The last entry that all other voters are known to have applied. */
  long appliedByOthers() {
    return others().stream()
        .mapToLong(other -> contactWith(other).applied)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Followers exchange nothing but news. A member that writes nothing has none. */
  void tick(boolean news, long applied) {
    if (news && toldCounter != ledger.durableCounter()) {
      toldCounter = ledger.durableCounter();
      List<Member> others = others();
      for (Member other : others) {
        send(other, Envelope.newBuilder().setNews(SIGNAL).setApplied(applied), false);
      }
      contacts.keySet().retainAll(others);
      ledger.keepHearsay(others);
    }
  }

  private Contact contactWith(Member member) {
    return contacts.computeIfAbsent(member, unused -> new Contact());
  }

  private List<Member> others() {
    return entries.votersAt(entries.lastIndex()).all().stream()
        .filter(voter -> !voter.equals(self))
        .toList();
  }
}
