package org.branchgraph.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOError;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.branchgraph.core.log.Member;
import org.branchgraph.raft.wal.Wal;
import org.jspecify.annotations.Nullable;

/**
 * One group's entries in the shared log. Thread-safe.
 *
 * <p>An entry's record only says where that index now lives, and a truncation is a record of its
 * own. So an entry can be moved out of an old segment by writing it again.
 */
final class EntryLog implements LogStorage {
  /** What the library too calls the term of an entry that is gone. */
  static final long DROPPED_TERM = 0;

  private final Ledger ledger;
  private final Wal wal;
  private final Alarm alarm;
  private final Long2LongOpenHashMap positions = new Long2LongOpenHashMap();
  private final NavigableMap<Long, ConfigurationEntry> configurations = new TreeMap<>();
  private long lastIndex;
  private volatile long durableIndex;

  /** The library asks for this entry, to learn its term, with every message. */
  private @Nullable LogEntry newest;

  EntryLog(int group, Wal wal, Alarm alarm) {
    ledger = new Ledger(group, wal);
    this.wal = wal;
    this.alarm = alarm;
  }

  Ledger ledger() {
    return ledger;
  }

  long durableIndex() {
    return durableIndex;
  }

  /** The newest configuration's voters; none for a member that has no state yet. */
  synchronized List<Member> members() {
    SnapshotMeta snapshot = ledger.snapshot();
    if (snapshot == null) {
      return List.of();
    }
    Map.Entry<Long, ConfigurationEntry> last = configurations.lastEntry();
    return PeerIds.members(
        last != null && last.getKey() > snapshot.getLastIncludedIndex()
            ? last.getValue().getConf().getPeers()
            : PeerIds.parse(snapshot.getPeersList()));
  }

  /** Takes in a record at start. The buffer stands after the group. */
  synchronized void replay(long position, ByteBuffer record) throws IOException {
    byte type = record.get();
    ledger.replay(type, record);
    if (type == Ledger.ENTRY) {
      place(EntryCodec.decode(record), position);
    } else if (type == Ledger.TRUNCATION) {
      forgetAfter(record.getLong());
    }
  }

  synchronized void finishReplay() throws DamagedLogException {
    forgetDropped();
    lastIndex = getFirstLogIndex() - 1;
    while (positions.containsKey(lastIndex + 1)) {
      lastIndex++;
    }
    durableIndex = lastIndex;
    if (positions.size() != lastIndex - getFirstLogIndex() + 1) {
      throw new DamagedLogException(
          "the log lacks entry %d of group %d".formatted(lastIndex + 1, ledger.group()));
    }
  }

  /** Ends the present member for good, once the log is next synced. */
  synchronized void retire() {
    truncateSuffix(0);
    ledger.retire();
  }

  /** The oldest segment that holds an entry, or the given one if that is older. */
  synchronized int oldestSegment(int atMost) {
    long oldest = positions.values().longStream().min().orElse(Long.MAX_VALUE);
    return Math.min(atMost, Wal.segmentOf(oldest));
  }

  /** Writes again the entries that lie before the segment. Slow. */
  void moveOutOfSegmentsBefore(int segment) throws IOException {
    long unsyncedBytes = 0;
    for (long index = getFirstLogIndex(); index <= getLastLogIndex(); index++) {
      unsyncedBytes += moveIfBefore(index, segment);
      if (unsyncedBytes > Fragments.BYTES_MAX) {
        wal.sync(ledger.restate());
        unsyncedBytes = 0;
      }
    }
  }

  @Override
  public synchronized boolean init(LogStorageOptions options) {
    configurations.values().forEach(options.getConfigurationManager()::add);
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public long getFirstLogIndex() {
    return ledger.state().getDroppedIndex() + 1;
  }

  @Override
  public synchronized long getLastLogIndex() {
    return lastIndex;
  }

  /**
   * The library reads an entry after it has let go of the lock under which it checked the index,
   * and takes a missing one for corruption. So one that was dropped meanwhile has a stand-in, which
   * {@link Outbound} never sends.
   */
  @Override
  public synchronized @Nullable LogEntry getEntry(long index) {
    if (index >= getFirstLogIndex()) {
      return held(index);
    }
    LogEntry standIn = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    standIn.setId(new LogId(index, DROPPED_TERM));
    return standIn;
  }

  synchronized @Nullable LogEntry held(long index) {
    if (index == lastIndex && newest != null) {
      return newest;
    }
    try {
      return positions.containsKey(index) ? EntryCodec.decode(read(index)) : null;
    } catch (IOException e) {
      alarm.failed(e);
      throw new IOError(e);
    }
  }

  @Deprecated
  @Override
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    synchronized (this) {
      for (LogEntry entry : entries) {
        reachTerm(entry.getId().getTerm());
        place(entry, ledger.append(Ledger.ENTRY, EntryCodec.encode(entry)));
        lastIndex = entry.getId().getIndex();
        newest = entry;
      }
    }
    try {
      ledger.sync(ledger.promise());
    } catch (IOError e) {
      alarm.failed(e);
      throw e;
    }
    durableIndex = getLastLogIndex();
    return entries.size();
  }

  @Override
  public synchronized boolean truncatePrefix(long firstIndexKept) {
    ledger.update(state -> state.setDroppedIndex(firstIndexKept - 1));
    forgetDropped();
    if (lastIndex < firstIndexKept) {
      endAt(firstIndexKept - 1);
    }
    return true;
  }

  /** Needs no sync: it becomes durable with the entries that replace the ones cut off. */
  @Override
  public synchronized boolean truncateSuffix(long lastIndexKept) {
    ledger.append(Ledger.TRUNCATION, ByteBuffer.allocate(Long.BYTES).putLong(0, lastIndexKept));
    forgetAfter(lastIndexKept);
    endAt(lastIndexKept);
    return true;
  }

  @Override
  public synchronized boolean reset(long nextLogIndex) {
    return truncateSuffix(0) && truncatePrefix(nextLogIndex);
  }

  /**
   * A candidate stores its new term only after a wait without the library's lock, in which it may
   * take entries of that term from a rival. It has asked for no vote by then.
   */
  private void reachTerm(long term) {
    if (term > ledger.state().getTerm()) {
      ledger.update(
          state -> {
            if (term > state.getTerm()) {
              state.setTerm(term).clearVote();
            }
          });
    }
  }

  private ByteBuffer read(long index) throws IOException {
    return wal.read(positions.get(index)).position(Ledger.HEADER_BYTES);
  }

  private synchronized int moveIfBefore(long index, int segment) throws IOException {
    if (!positions.containsKey(index) || Wal.segmentOf(positions.get(index)) >= segment) {
      return 0;
    }
    ByteBuffer entry = read(index);
    positions.put(index, ledger.append(Ledger.ENTRY, entry));
    return entry.remaining();
  }

  private void place(LogEntry entry, long position) {
    positions.put(entry.getId().getIndex(), position);
    if (EntryCodec.isConfiguration(entry)) {
      Configuration old =
          entry.getOldPeers() == null
              ? new Configuration()
              : new Configuration(entry.getOldPeers());
      configurations.put(
          entry.getId().getIndex(),
          new ConfigurationEntry(entry.getId().copy(), new Configuration(entry.getPeers()), old));
    }
  }

  private void endAt(long index) {
    lastIndex = index;
    durableIndex = index;
    newest = null;
  }

  private void forgetDropped() {
    long first = getFirstLogIndex();
    positions.keySet().removeIf((long held) -> held < first);
    configurations.headMap(first).clear();
  }

  private void forgetAfter(long index) {
    positions.keySet().removeIf((long held) -> held > index);
    configurations.tailMap(index, false).clear();
  }
}
