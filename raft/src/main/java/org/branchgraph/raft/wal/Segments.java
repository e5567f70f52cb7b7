package org.branchgraph.raft.wal;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;

/** The log's files: numbered segments in use, and spares that are ready to be the next. */
final class Segments implements Closeable {
  private static final int SPARES_AHEAD_MAX = 8;
  private static final String IN_USE = ".wal";
  private static final String SPARE = ".spare";

  private final Path folder;
  private final NavigableMap<Integer, Segment> inUse = new ConcurrentSkipListMap<>();
  private final Queue<Segment> spares = new ConcurrentLinkedQueue<>();

  private final int sparesMax;

  /** Rises whenever the log outruns its spares. */
  private volatile int sparesWanted = 1;

  Segments(Path folder, int sparesMax) {
    this.sparesMax = sparesMax;
    this.folder = folder.toAbsolutePath();
  }

  void open() throws IOException {
    Files.createDirectories(folder);
    Disk.syncFolder(folder.resolve(".."));
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
      for (Path path : files) {
        String name = path.getFileName().toString();
        if (name.matches("[0-9]{10}\\" + IN_USE)) {
          inUse.put(Integer.parseInt(name, 0, 10, 10), Segment.open(path));
        } else if (name.endsWith(SPARE)) {
          Files.delete(path);
        }
      }
    }
  }

  NavigableMap<Integer, Segment> inUse() {
    return inUse;
  }

  /** The segment with that number, which is begun if it is the next. One writer at a time. */
  Segment forWriting(int number) throws IOException {
    Segment segment = inUse.get(number);
    if (segment == null) {
      Segment spare = spares.poll();
      if (spare == null) {
        sparesWanted = Math.min(2 * sparesWanted, SPARES_AHEAD_MAX);
        spare = Segment.sparse(sparePath());
      }
      segment = spare.moveTo(folder.resolve("%010d%s".formatted(number, IN_USE)));
      inUse.put(number, segment);
    }
    return segment;
  }

  boolean lacksSpares() {
    return spares.size() < sparesWanted;
  }

  void prepareSpares() throws IOException {
    for (int lacking = sparesWanted - spares.size(); lacking > 0; lacking--) {
      spares.add(Segment.prepared(sparePath()));
    }
  }

  /** Oldest first, and each durably, so that a crash leaves no hole. */
  void releaseBefore(int number) throws IOException {
    NavigableMap<Integer, Segment> released = inUse.headMap(number, false);
    for (var old = released.pollFirstEntry(); old != null; old = released.pollFirstEntry()) {
      Segment spare = old.getValue().moveTo(sparePath());
      if (spare.prepared() && spares.size() < sparesMax) {
        spares.add(spare.emptied());
      } else {
        spare.file().close();
        Files.delete(spare.path());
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

  private Path sparePath() {
    return folder.resolve(UUID.randomUUID() + SPARE);
  }
}
