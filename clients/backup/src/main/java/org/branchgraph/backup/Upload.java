package org.branchgraph.backup;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.branchgraph.api.CarriedChunk;
import org.branchgraph.api.ChunkHead;
import org.branchgraph.api.CutRequest;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Range;
import org.branchgraph.api.Run;
import org.branchgraph.api.SendChunksRequest;
import org.branchgraph.api.SyncPlan;
import org.branchgraph.api.UnfinishedRun;
import org.branchgraph.backup.ObjectStore.Listed;
import org.branchgraph.pump.Moved;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Shelf;
import org.branchgraph.pump.StoredChunk;

/**
 * One backup on its way into the repository. Every few seconds it notes there which ranges are
 * stored, so that another command can finish it.
 */
final class Upload implements Shelf {
  static final String NOTES = "unfinished/";

  private static final String PLAN = "/plan";
  private static final Duration NOTE_PERIOD = Duration.ofSeconds(2);
  private static final SecureRandom RANDOM = new SecureRandom();

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Start(byte[] plan, long unixMillis) {}

  /** The run is counted through the plan. An empty end is that of all keys. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Stored(int run, byte[] start, byte[] end, String key, long bytes) {}

  private record Note(List<Stored> chunks) {}

  private final ObjectStore store;
  private final InstantSource clock;
  private final String id;

  /** A node that finds this object sees the same repository, and no other of that name. */
  private final String passKey;

  private final SyncPlan plan;
  private final Instant time;
  private final List<Run> runs = new ArrayList<>();
  private final Map<Run, Integer> numbers = new HashMap<>();

  // Guarded by this.
  private final List<Stored> stored = new ArrayList<>();
  private int noted;
  private boolean hasNotes;
  private Instant notedAt;

  /** For a plan that has just been made. */
  Upload(ObjectStore store, InstantSource clock, SyncPlan plan) {
    this(store, clock, newName(), plan, clock.instant());
  }

  private Upload(ObjectStore store, InstantSource clock, String id, SyncPlan plan, Instant time) {
    this.store = store;
    this.clock = clock;
    this.id = id;
    passKey = Backup.chunksOf(id) + "pass-" + newName();
    this.plan = plan;
    this.time = time;
    notedAt = clock.instant();
    plan.getWavesList().forEach(wave -> wave.getRunsList().forEach(run -> runs.add(run.getRun())));
    for (int i = 0; i < runs.size(); i++) {
      numbers.put(runs.get(i), i);
    }
  }

  /** Those that other commands have begun. */
  static List<Upload> unfinished(ObjectStore store, InstantSource clock) {
    List<Upload> found = new ArrayList<>();
    for (Listed each : store.list(NOTES)) {
      String key = each.key();
      try {
        if (key.endsWith(PLAN)) {
          Start start = GzippedJson.decode(store.get(key), Start.class);
          String id = key.substring(NOTES.length(), key.length() - PLAN.length());
          Instant time = Instant.ofEpochMilli(start.unixMillis());
          found.add(new Upload(store, clock, id, SyncPlan.parseFrom(start.plan()), time));
        }
      } catch (IOException | UncheckedIOException e) {
        // It has just finished, or is damaged. Notes only save time.
      }
    }
    return found;
  }

  Manifest manifest() {
    return plan.getManifest();
  }

  Instant time() {
    return time;
  }

  boolean wasActiveAfter(Instant limit) {
    return time.isAfter(limit)
        || store.list(NOTES + id + "/").stream().anyMatch(note -> note.written().isAfter(limit));
  }

  List<Run> runs() {
    return runs;
  }

  /** Takes over the chunks that the notes list, as far as they are still there. */
  synchronized void readNotes() {
    for (Listed each : store.list(NOTES + id + "/")) {
      try {
        if (each.key().matches(".*/\\p{XDigit}+")) {
          stored.addAll(GzippedJson.decode(store.get(each.key()), Note.class).chunks());
        }
      } catch (IOException | UncheckedIOException e) {
        // Its ranges are stored again.
      }
    }
    Map<String, Long> sizes =
        store.list(Backup.chunksOf(id)).stream()
            .collect(Collectors.toMap(Listed::key, Listed::bytes));
    stored.removeIf(each -> sizes.getOrDefault(each.key(), 0L) != each.bytes());
    noted = stored.size();
    hasNotes = true;
  }

  /** Stores the chunks that are missing. */
  Pump.Result run(Pump pump, Consumer<Moved> progress) {
    if (!isResumed()) {
      ChainMarks.set(store, describe(), ChainMarks.Fact.UNLISTED);
    }
    store.put(passKey, new byte[1]);
    try {
      return pump.export(rest(), progress, this);
    } finally {
      store.delete(passKey);
    }
  }

  @Override
  public SendChunksRequest directions() {
    return SendChunksRequest.newBuilder().setRepository(store.access()).setPassKey(passKey).build();
  }

  @Override
  public String store(ByteString chunk) {
    String key = Backup.chunksOf(id) + ChunkHead.fileName(chunk);
    store.put(key, chunk.toByteArray());
    return key;
  }

  @Override
  public void note(CutRequest request, List<CarriedChunk> carried) {
    List<Stored> due = add(request, carried);
    if (!due.isEmpty()) {
      store.put(NOTES + id + "/" + newName(), GzippedJson.encode(new Note(due)));
    }
  }

  /** Returns what is to be noted now. */
  private synchronized List<Stored> add(CutRequest request, List<CarriedChunk> carried) {
    for (int i = 0; i < carried.size(); i++) {
      CarriedChunk chunk = carried.get(i);
      Range asked = request.getPieces(i).getRange();
      ByteString end = chunk.hasRest() ? chunk.getRest().getFrom() : asked.getTo();
      stored.add(
          new Stored(
              numberOf(request.getPieces(i).getRun()),
              asked.getFrom().toByteArray(),
              end.toByteArray(),
              chunk.getKey(),
              chunk.getBytes()));
    }
    if (clock.instant().isBefore(notedAt.plus(NOTE_PERIOD))) {
      return List.of();
    } else if (!hasNotes) {
      Start start = new Start(plan.toByteArray(), time.toEpochMilli());
      store.put(NOTES + id + PLAN, GzippedJson.encode(start));
      hasNotes = true;
    }
    List<Stored> due = List.copyOf(stored.subList(noted, stored.size()));
    noted = stored.size();
    notedAt = clock.instant();
    return due;
  }

  private int numberOf(Run run) {
    return Objects.requireNonNull(numbers.get(run));
  }

  private synchronized SyncPlan rest() {
    ListMultimap<Integer, Stored> byRun = Multimaps.index(stored, Stored::run);
    SyncPlan.Builder rest = plan.toBuilder();
    for (SyncPlan.Wave.Builder wave : rest.getWavesBuilderList()) {
      for (UnfinishedRun.Builder run : wave.getRunsBuilderList()) {
        run.clearMissing().addAllMissing(gaps(byRun.get(numberOf(run.getRun()))));
      }
    }
    return rest.build();
  }

  private static List<Range> gaps(List<Stored> chunks) {
    List<Range> gaps = new ArrayList<>();
    Comparator<Stored> byStart = Comparator.comparing(Stored::start, Arrays::compareUnsigned);
    byte[] reached = {};
    for (Stored chunk : chunks.stream().sorted(byStart).toList()) {
      if (Arrays.compareUnsigned(reached, chunk.start()) < 0) {
        gaps.add(range(reached, chunk.start()));
      }
      if (chunk.end().length == 0) {
        return gaps;
      }
      reached = Arrays.compareUnsigned(reached, chunk.end()) < 0 ? chunk.end() : reached;
    }
    gaps.add(range(reached, new byte[0]));
    return gaps;
  }

  private static Range range(byte[] from, byte[] to) {
    return Range.newBuilder()
        .setFrom(ByteString.copyFrom(from))
        .setTo(ByteString.copyFrom(to))
        .build();
  }

  private synchronized boolean isResumed() {
    return hasNotes;
  }

  synchronized int chunkCount() {
    return stored.size();
  }

  synchronized BackupIndex index() {
    List<StoredChunk> chunks = new ArrayList<>();
    for (Stored each : stored) {
      // A chunk spells out the lowest hash, which a range leaves empty.
      byte[] start = each.start().length == 0 ? new byte[Integer.BYTES] : each.start();
      var head = new StoredChunk.Head(runs.get(each.run()), ByteString.copyFrom(start));
      chunks.add(BackupIndex.chunk(store, each.key(), each.bytes(), head));
    }
    return new BackupIndex(manifest(), chunks);
  }

  synchronized Backup describe() {
    long bytes = stored.stream().mapToLong(Stored::bytes).sum();
    return new Backup(manifest().getStamp(), manifest().getSince(), time, bytes, id);
  }

  /** Whether another command has finished it, or given it up. */
  synchronized boolean isOver() {
    return hasNotes
        && store.list(NOTES + id + "/").stream().noneMatch(each -> each.key().endsWith(PLAN));
  }

  synchronized void removeNotes() {
    if (hasNotes) {
      store.delete(NOTES + id + PLAN);
      store.list(NOTES + id + "/").forEach(each -> store.delete(each.key()));
    }
  }

  private static String newName() {
    return HexFormat.of().toHexDigits(RANDOM.nextLong());
  }
}
