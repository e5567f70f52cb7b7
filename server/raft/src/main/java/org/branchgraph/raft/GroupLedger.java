package org.branchgraph.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.branchgraph.core.log.Member;
import org.branchgraph.raft.consensus.LogPoint;
import org.branchgraph.raft.format.CounterGap;
import org.branchgraph.raft.format.Hearsay;
import org.branchgraph.raft.format.MemberState;
import org.branchgraph.raft.wal.Wal;

/**
 * Writes one group's records into the shared log, and keeps what is not an entry. Thread-safe.
 *
 * <p>A record is {@code group(4) type(1) counter(8) committedIndex(8) committedTerm(8) body}. The
 * counter rises with every promise that the member makes: a vote, an append, a snapshot taken in.
 * Its durable value rides on all messages, so the other members can tell if this disk ever forgets
 * one. At its first promise after a start it leaps to the time, so that it never reaches a
 * forgotten value again.
 *
 * <p>The {@link EntryLog} calls this under its own lock, so nothing here may call the log.
 */
final class GroupLedger {
  static final byte STATE = 0;
  static final byte HEARSAY = 1;
  static final byte ENTRY = 2;
  static final byte TRUNCATION = 3;

  /** Added to the type. Before format 3, a header ended after the counter. */
  private static final byte WITH_COMMIT = 0x40;

  private static final int SHORT_HEADER_BYTES = 13;
  private static final int HEADER_BYTES = SHORT_HEADER_BYTES + 2 * Long.BYTES;
  private static final int HEARD_MAX = 8;
  private static final int GAPS_MAX = 16;
  private static final long LEAP_MIN = 1 << 18;

  /** A record's place in the log, and the counter that is durable along with it. */
  record Receipt(long position, long counter) {}

  private final int group;
  private final Wal wal;
  private final LongSupplier wallMillis;
  private final Map<Member, Long> heard = new LinkedHashMap<>();
  private final AtomicLong durableCounter = new AtomicLong();
  private volatile MemberState state = MemberState.getDefaultInstance();
  private long committedIndex;
  private long committedTerm;
  private long closedIndex;
  private long closedStamp;
  private long counter;
  private long lastPosition;
  private long heardLeapPosition;
  private boolean leapt;
  private boolean keepsGap = true;

  GroupLedger(int group, Wal wal, LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
    this.group = group;
    this.wal = wal;
  }

  int group() {
    return group;
  }

  MemberState state() {
    return state;
  }

  synchronized long counter() {
    return counter;
  }

  long durableCounter() {
    return durableCounter.get();
  }

  /** The highest counter heard from another member. */
  synchronized long heardFrom(Member member) {
    return heard.getOrDefault(member, 0L);
  }

  /** A leap is believed only once the member has checked what it would replace. */
  synchronized void hear(Member member, long itsCounter, long checked) {
    long known = heardFrom(member);
    if (itsCounter > known && itsCounter - known < LEAP_MIN) {
      heard.put(member, itsCounter);
    } else if (itsCounter > known && checked == known) {
      heard.put(member, itsCounter);
      heardLeapPosition = appendHearsay();
    }
  }

  /** Where the last leap of another member's counter is noted; 0 if that is durable. */
  synchronized long unsyncedLeap() {
    return wal.isDurable(heardLeapPosition) ? 0 : heardLeapPosition;
  }

  /** Whether the counter leapt over the value, which then came from writes that it forgot. */
  boolean leftOut(long value) {
    List<CounterGap> gaps = state.getGapsList();
    return !gaps.isEmpty()
        && value < gaps.getLast().getBefore()
        && gaps.stream().anyMatch(gap -> value > gap.getAfter() && value < gap.getBefore());
  }

  /** Has what was heard stored with the next sync, and now and then forgets former members. */
  synchronized void keepHearsay(List<Member> members) {
    if (heard.size() > HEARD_MAX) {
      heard.keySet().retainAll(members);
    }
    appendHearsay();
  }

  synchronized LogPoint committed() {
    return LogPoint.newBuilder().setIndex(committedIndex).setTerm(committedTerm).build();
  }

  synchronized void noteCommitted(long index, long term) {
    committedIndex = index;
    committedTerm = term;
  }

  /** Returns the position to sync. The record's header carries the committed index too. */
  synchronized long keepClosing(long index, long stamp) {
    closedIndex = index;
    closedStamp = stamp;
    return appendHearsay();
  }

  /** The stamp that was last kept, if that was at this index, and otherwise 0. */
  synchronized long closedAt(long index) {
    return index == closedIndex ? closedStamp : 0;
  }

  /** Changes the state in a way that may be lost in a crash. */
  synchronized Receipt update(Consumer<MemberState.Builder> change) {
    MemberState.Builder changed = state.toBuilder();
    change.accept(changed);
    state = changed.build();
    append(STATE, ByteBuffer.wrap(state.toByteArray()));
    return receipt();
  }

  /** Raises the counter, for the record that comes next. */
  synchronized void raise() {
    if (!leapt) {
      leap();
    }
    counter++;
  }

  /** Makes a promise of all that has been appended. */
  synchronized Receipt promise() {
    raise();
    return update(unchanged -> {});
  }

  /** Covers all that has been appended. */
  synchronized Receipt receipt() {
    return new Receipt(lastPosition, counter);
  }

  /**
   * Every witness has testified since the start, so nothing that the group relies on is lost. A
   * learner that remembers a forgotten count then has no reason to halt.
   */
  synchronized void omitGap() {
    keepsGap = false;
  }

  private void leap() {
    leapt = true;
    CounterGap.Builder gap = CounterGap.newBuilder().setAfter(counter);
    counter = Math.max(counter + LEAP_MIN, wallMillis.getAsLong() * LEAP_MIN);
    update(
        changed -> {
          if (keepsGap && changed.addGaps(gap.setBefore(counter)).getGapsCount() > GAPS_MAX) {
            changed.removeGaps(0);
          }
        });
  }

  /** Call it once the receipt's position has been synced. */
  void synced(Receipt receipt) {
    durableCounter.accumulateAndGet(receipt.counter(), Math::max);
  }

  /** Writes everything again, so that no earlier segment is needed for it. */
  synchronized long restate() {
    update(unchanged -> {});
    return appendHearsay();
  }

  /** Ends the present member for good. Its entries must have been truncated. */
  synchronized void retire() {
    MemberState.Builder blank = MemberState.newBuilder().addAllRetired(state.getRetiredList());
    state = blank.addRetired(state.getIncarnation()).build();
    counter = 0;
    leapt = false;
    keepsGap = true;
    durableCounter.set(0);
    noteCommitted(0, 0);
    closedIndex = 0;
    closedStamp = 0;
    heard.clear();
    restate();
  }

  synchronized long append(byte type, ByteBuffer... body) {
    ByteBuffer[] parts = new ByteBuffer[1 + body.length];
    parts[0] =
        ByteBuffer.allocate(HEADER_BYTES)
            .putInt(group)
            .put((byte) (type | WITH_COMMIT))
            .putLong(counter)
            .putLong(committedIndex)
            .putLong(committedTerm)
            .flip();
    System.arraycopy(body, 0, parts, 1, body.length);
    lastPosition = wal.append(parts);
    return lastPosition;
  }

  /** Moves a whole record's buffer to its body. */
  static ByteBuffer bodyOf(ByteBuffer record) {
    boolean withCommit = (record.get(Integer.BYTES) & WITH_COMMIT) != 0;
    return record.position(withCommit ? HEADER_BYTES : SHORT_HEADER_BYTES);
  }

  /**
   * Takes in a record at start, and returns its type. The buffer stands after the group, and is
   * left at the body.
   */
  synchronized int replay(ByteBuffer record) throws IOException {
    byte marked = record.get();
    int type = marked & ~WITH_COMMIT;
    counter = record.getLong();
    durableCounter.set(counter);
    if (type != marked) {
      noteCommitted(record.getLong(), record.getLong());
    }
    if (type == STATE) {
      state = MemberState.parseFrom(record);
    } else if (type == HEARSAY) {
      Hearsay hearsay = Hearsay.parseFrom(record);
      if (type == marked) {
        noteCommitted(hearsay.getCommittedIndex(), hearsay.getCommittedTerm());
      }
      closedIndex = hearsay.getClosedIndex();
      closedStamp = hearsay.getClosedStamp();
      heard.clear();
      for (Hearsay.Heard one : hearsay.getHeardList()) {
        heard.put(MemberNames.member(one.getNode(), one.getIncarnation()), one.getCounter());
      }
    }
    return type;
  }

  private long appendHearsay() {
    Hearsay.Builder hearsay =
        Hearsay.newBuilder().setClosedIndex(closedIndex).setClosedStamp(closedStamp);
    heard.forEach(
        (member, itsCounter) ->
            hearsay.addHeard(
                Hearsay.Heard.newBuilder()
                    .setNode(member.getNode())
                    .setIncarnation(member.getIncarnation())
                    .setCounter(itsCounter)));
    return append(HEARSAY, ByteBuffer.wrap(hearsay.build().toByteArray()));
  }
}
