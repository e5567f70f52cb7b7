package org.branchgraph.raft.wal;

import java.io.Closeable;
import java.io.IOError;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.random.RandomGenerator;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.raft.DamagedLogException;
import org.jspecify.annotations.Nullable;

/**
 * An append-only log with group commit. Thread-safe. It has no thread of its own: the first caller
 * to need a sync writes for everybody, and what is appended meanwhile forms the next batch.
 *
 * <p>A record's position is its segment's number and its offset there; later ones compare higher.
 */
public final class Wal implements Closeable {
  public static final int SEGMENT_BYTES = 8 << 20;
  private static final int SPARSE_ONE_IN = 4;

  /** Gets each record at start, oldest first. The payload is valid during the call only. */
  @FunctionalInterface
  public interface Reader {
    void read(long position, ByteBuffer payload) throws IOException;
  }

  private final Folder folder;

  /** A segment ends early, so that its last batch seldom makes the file grow. */
  private final int fullBytes;

  private final Segments segments;
  private final ReentrantLock lock = new ReentrantLock();

  /** The callers that wait for the open batch, and for the one being written. */
  private List<Thread> awaitingOpen = new ArrayList<>();

  private List<Thread> awaitingClosed = new ArrayList<>();

  private final SegmentWriter writer;

  /** Where the synced batches of each segment end. */
  private final Map<Integer, Integer> ends = new ConcurrentHashMap<>();

  private WriteBatch open = new WriteBatch();

  /** Null while it is being written. */
  private @Nullable WriteBatch idle = new WriteBatch();

  private @Nullable Seal seal;
  private long openPosition;
  private long lastSequence;
  private boolean sparse;
  private volatile int damagedSegment;
  private @Nullable IOException failure;
  private volatile long durableBelow;
  private volatile long appendedRecords;

  public Wal(Path folder) {
    this(new LocalFolder(folder), SEGMENT_BYTES, 1, new SecureRandom());
  }

  /**
   * @param sparesMax how many released segments to keep for reuse, which saves laying them out
   */
  public Wal(Folder folder, int segmentBytes, int sparesMax, RandomGenerator salts) {
    this.folder = folder;
    segments = new Segments(folder, segmentBytes, sparesMax, salts);
    fullBytes = segmentBytes - segmentBytes / 32;
    writer = new SegmentWriter(folder.pageBytes(), segmentBytes / 8);
  }

  /** Reads the log back. Call it once, before anything else. */
  public void recover(Reader reader) throws IOException {
    segments.open();
    LogRecovery recovery = new LogRecovery(reader);
    int last = 0;
    for (Map.Entry<Integer, Segment> segment : segments.inUse().entrySet()) {
      last = segment.getKey();
      ends.put(last, recovery.replay(last, segment.getValue(), Integer.MAX_VALUE));
    }
    recovery.rewriteLastBatch();
    lastSequence = recovery.lastSequence();
    seal = folder.seal(lastSequence);
    segments.prepareSpares();
    int count = segments.inUse().size();
    sparse = count > 1 && SPARSE_ONE_IN * recovery.bytes() < (count - 1L) * fullBytes;
    // A torn batch is left behind rather than overwritten, so no part of it can come back.
    openPosition = position(last + 1, Segment.HEADER_BYTES);
    durableBelow = openPosition;
  }

  /** Whether the segments that it recovered are mostly empty, as short lives leave them. */
  public boolean wasSparse() {
    return sparse;
  }

  public Seal seal() {
    return Invariants.present(seal, "a recovered log");
  }

  /** Buffers one record made of the parts, and returns its position. Does not wait for the disk. */
  public long append(ByteBuffer... parts) {
    lock.lock();
    try {
      appendedRecords++;
      return openPosition + open.add(parts);
    } finally {
      lock.unlock();
    }
  }

  /** Returns once the record at the position, and every earlier one, is durable. */
  public void sync(long position) {
    while (position >= durableBelow) {
      List<Thread> concerned = writeOrQueue(position);
      if (concerned == null) {
        LockSupport.park(this);
      } else {
        // A condition would wake them one after another, each to take the lock for nothing.
        concerned.forEach(LockSupport::unpark);
      }
    }
  }

  public boolean isDurable(long position) {
    return position < durableBelow;
  }

  /** The payload of a record whose segment has not been released. */
  public ByteBuffer read(long position) throws IOException {
    if (position >= durableBelow) {
      sync(position);
    }
    Segment segment = Invariants.present(segments.inUse().get(segmentOf(position)), "a segment");
    ByteBuffer header = segment.file().read((int) position, WriteBatch.RECORD_HEADER_BYTES);
    if (header.limit() == WriteBatch.RECORD_HEADER_BYTES) {
      int length = header.getInt();
      ByteBuffer payload = segment.file().read((int) position + header.limit(), length);
      if (length > 0 && header.getInt() == Disk.checksum(payload.array(), 0, payload.limit())) {
        return payload;
      }
    }
    throw new DamagedLogException(segment.path() + " is corrupt at byte " + (int) position);
  }

  /** The segment that is being written. */
  public int headSegment() {
    return segmentOf(durableBelow);
  }

  /** The oldest segment that has not been released. */
  public int tailSegment() {
    Map.Entry<Integer, Segment> oldest = segments.inUse().firstEntry();
    return oldest == null ? headSegment() : oldest.getKey();
  }

  public long appendedRecords() {
    return appendedRecords;
  }

  /** Gives up the segments before this one. Slow; one caller at a time. */
  public void releaseBefore(int segment) throws IOException {
    ends.keySet().removeIf(number -> number < segment);
    segments.releaseBefore(segment);
  }

  /**
   * Reads a segment against its checksums. If it is damaged, the next batch is the last that goes
   * into it. Slow; not while segments are being released.
   */
  public boolean scrub(int number) throws IOException {
    Integer end = ends.get(number);
    if (end == null || isWhole(number, end)) {
      return true;
    }
    damagedSegment = number;
    return false;
  }

  private boolean isWhole(int number, int end) throws IOException {
    Segment segment = Invariants.present(segments.inUse().get(number), "a segment");
    try {
      return segment.hasItsHeader()
          && new LogRecovery((position, payload) -> {}).replay(number, segment, end) == end;
    } catch (DamagedLogException corrupt) {
      return false;
    }
  }

  public boolean lacksSpares() {
    return segments.lacksSpares();
  }

  /** Has the next segments' files ready before they are needed. Slow; one caller at a time. */
  public void prepareSpares() throws IOException {
    segments.prepareSpares();
  }

  @Override
  public void close() throws IOException {
    writer.close();
    segments.close();
    if (seal != null) {
      seal.close();
    }
  }

  public static int segmentOf(long position) {
    return (int) (position >> Integer.SIZE);
  }

  static long position(int segment, int offset) {
    return (long) segment << Integer.SIZE | offset;
  }

  /** Returns the threads to wake, or null if the caller is to wait until it is woken. */
  private @Nullable List<Thread> writeOrQueue(long position) {
    lock.lock();
    try {
      if (position < durableBelow) {
        return List.of();
      } else if (failure != null) {
        throw new IOError(failure);
      } else if (idle != null) {
        return writeOpenBatch(idle);
      }
      (position >= openPosition ? awaitingOpen : awaitingClosed).add(Thread.currentThread());
      return null;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Called with the lock, which it gives up while the disk works. Returns the next batch's writer,
   * if any caller waits for that, and then those who waited for this one.
   */
  private List<Thread> writeOpenBatch(WriteBatch next) {
    WriteBatch batch = open;
    long start = openPosition;
    long end = start + batch.size();
    open = next;
    idle = null;
    awaitingClosed = awaitingOpen;
    awaitingOpen = new ArrayList<>();
    boolean goesOn = (int) end < fullBytes && segmentOf(end) != damagedSegment;
    openPosition = goesOn ? end : position(segmentOf(end) + 1, Segment.HEADER_BYTES);
    IOException failed = null;
    lock.unlock();
    try {
      write(batch, start);
    } catch (IOException e) {
      failed = e;
    } finally {
      lock.lock();
    }
    // After a failed sync the kernel may have dropped the pages, so nothing is ever tried again.
    failure = failed;
    if (failed == null) {
      ends.put(segmentOf(end), (int) end);
      durableBelow = openPosition;
    }
    batch.clear();
    idle = batch;
    if (failed != null) {
      awaitingClosed.addAll(awaitingOpen);
    } else if (!awaitingOpen.isEmpty()) {
      awaitingClosed.addFirst(awaitingOpen.getFirst());
    }
    return awaitingClosed;
  }

  private void write(WriteBatch batch, long start) throws IOException {
    Segment segment = segments.forWriting(segmentOf(start));
    writer.append(segment, batch.seal(segment.salt(), ++lastSequence));
    seal().advance(lastSequence);
  }
}
