package org.branchgraph.raft.wal;

import java.io.Closeable;
import java.io.IOException;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** The log's files: numbered segments in use, and spares that are ready to be the next. */
final class Segments implements Closeable {
  private static final int SPARES_AHEAD_MAX = 8;

  /**
   * After a segment whose mean batch was larger, as in a sync, none is laid out. That would double
   * the bytes written, to save each of few syncs a change of metadata.
   */
  private static final int BULK_BATCH_BYTES = 64 << 10;

  private static final String IN_USE = ".wal";
  private static final String SPARE = ".spare";

  private final Folder folder;
  private final int segmentBytes;
  private final RandomGenerator salts;
  private final AtomicLong sparesNamed = new AtomicLong();
  private final NavigableMap<Integer, Segment> inUse = new ConcurrentSkipListMap<>();
  private final Queue<Segment> spares = new ConcurrentLinkedQueue<>();

  private final int sparesMax;

  /** Rises whenever the log outruns its spares. */
  private volatile int sparesWanted = 1;

  private int headBatches;

  Segments(Folder folder, int segmentBytes, int sparesMax, RandomGenerator salts) {
    this.sparesMax = sparesMax;
    this.folder = folder;
    this.segmentBytes = segmentBytes;
    this.salts = salts;
  }

  void open() throws IOException {
    for (String name : folder.mount()) {
      if (name.endsWith(IN_USE)) {
        inUse.put(numberIn(name), Segment.open(folder, name));
      } else if (name.endsWith(SPARE)) {
        folder.delete(name);
      }
    }
  }

  /** Release 0.2.0 named segments in the digits of its locale. */
  private int numberIn(String name) throws IOException {
    if (!name.matches("\\p{Nd}{10}\\" + IN_USE)) {
      throw new IOException(
          folder.pathOf(name)
              + " is not named by ten digits; rename it, or start in the locale that wrote it");
    }
    int number = Integer.parseInt(name, 0, 10, 10);
    Segment namesake = inUse.get(number);
    if (namesake != null) {
      throw new IOException(namesake.path() + " has the same number as " + name);
    }
    return number;
  }

  NavigableMap<Integer, Segment> inUse() {
    return inUse;
  }

  /** The segment for a batch, which is begun if it is the next. One writer at a time. */
  Segment forWriting(int number) throws IOException {
    Segment segment = inUse.get(number);
    if (segment == null) {
      boolean bulk = headBatches > 0 && headBatches < segmentBytes / BULK_BATCH_BYTES;
      headBatches = 0;
      sparesWanted = bulk ? 1 : sparesWanted;
      // The last spare stays for when the batches are small again.
      Segment spare = bulk && spares.size() <= 1 ? null : spares.poll();
      if (spare == null) {
        sparesWanted = bulk ? 1 : Math.min(2 * sparesWanted, Math.min(sparesMax, SPARES_AHEAD_MAX));
        // It grows as it is written.
        spare = Segment.create(folder, spareName(), newSalt(), 0);
      }
      segment = spare.renamed(String.format(Locale.ROOT, "%010d%s", number, IN_USE));
      inUse.put(number, segment);
    }
    headBatches++;
    return segment;
  }

  boolean lacksSpares() {
    return spares.size() < sparesWanted;
  }

  void prepareSpares() throws IOException {
    for (int lacking = sparesWanted - spares.size(); lacking > 0; lacking--) {
      spares.add(Segment.create(folder, spareName(), newSalt(), segmentBytes));
    }
  }

  /** Oldest first, and each durably, so that a crash leaves no hole. */
  void releaseBefore(int number) throws IOException {
    NavigableMap<Integer, Segment> released = inUse.headMap(number, false);
    for (var old = released.pollFirstEntry(); old != null; old = released.pollFirstEntry()) {
      Segment spare = old.getValue().renamed(spareName());
      if (spare.prepared() && spares.size() < sparesMax) {
        spares.add(spare.emptied(newSalt()));
      } else {
        spare.file().close();
        folder.delete(spare.name());
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (Segment segment : inUse.values()) {
      segment.file().close();
    }
    for (Segment segment : spares) {
      segment.file().close();
    }
  }

  private String spareName() {
    return sparesNamed.incrementAndGet() + SPARE;
  }

  private int newSalt() {
    return salts.nextInt() | 1;
  }
}
