package org.branchgraph.backup;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Run;
import org.branchgraph.pump.StoredChunk;

/** One backup's manifest and chunks, with enough of each to plan a restore without reading it. */
record BackupIndex(Manifest manifest, List<StoredChunk> chunks) {
  private static final int FORMAT = 1;

  /** The store has delivered the object, and it is no index. */
  static final class DamagedException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedException(String key, IOException cause) {
      super(key + " is damaged", cause);
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Only Jackson handles these three.
  private record Document(int format, byte[] manifest, List<RunEntry> runs) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record RunEntry(byte[] run, List<ChunkEntry> chunks) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record ChunkEntry(String key, long bytes, byte[] start) {}

  /** Its label is its key. */
  static StoredChunk chunk(ObjectStore store, String key, long bytes, StoredChunk.Head head) {
    return new StoredChunk(key, bytes, () -> new ByteArrayInputStream(store.get(key)), head);
  }

  static BackupIndex read(ObjectStore store, Backup backup) {
    byte[] stored = store.get(backup.indexKey());
    try {
      Document document = GzippedJson.decode(stored, Document.class);
      if (document.format() != FORMAT) {
        throw new IllegalStateException(store + " was written by a later release; use that one");
      }
      List<StoredChunk> chunks = new ArrayList<>();
      for (RunEntry entry : document.runs()) {
        Run run = Run.parseFrom(entry.run());
        for (ChunkEntry each : entry.chunks()) {
          var head = new StoredChunk.Head(run, ByteString.copyFrom(each.start()));
          chunks.add(chunk(store, each.key(), each.bytes(), head));
        }
      }
      return new BackupIndex(Manifest.parseFrom(document.manifest()), chunks);
    } catch (IOException e) {
      throw new UncheckedIOException(new DamagedException(backup.indexKey(), e));
    }
  }

  Run anyRun() {
    return chunks.getFirst().head().run();
  }

  byte[] encode() {
    Map<Run, RunEntry> runs = new LinkedHashMap<>();
    for (StoredChunk chunk : chunks) {
      StoredChunk.Head head = chunk.head();
      runs.computeIfAbsent(head.run(), run -> new RunEntry(run.toByteArray(), new ArrayList<>()))
          .chunks()
          .add(new ChunkEntry(chunk.label(), chunk.size(), head.start().toByteArray()));
    }
    return GzippedJson.encode(
        new Document(FORMAT, manifest.toByteArray(), List.copyOf(runs.values())));
  }
}
