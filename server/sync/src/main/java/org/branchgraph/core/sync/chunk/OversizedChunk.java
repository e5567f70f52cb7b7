package org.branchgraph.core.sync.chunk;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;
import org.branchgraph.api.ChunkHead;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.sync.Cargo;
import org.branchgraph.core.sync.Chunk;

/**
 * Before chunk format 3, all versions of a record went into one chunk, even if no cluster would
 * take that. This cuts such a chunk anew. Its hashes cannot be divided, so only its checksum
 * vouches for it.
 */
public final class OversizedChunk {
  private final Chunk chunk;
  private final Consumer<ByteString> sink;
  private final Cargo.Builder cargo = Cargo.newBuilder().setRecut(true);
  private ByteString from;
  private long bytes;

  private OversizedChunk(Chunk chunk, Consumer<ByteString> sink) {
    this.chunk = chunk;
    this.sink = sink;
    from = chunk.getSpan().getFrom();
  }

  /** Reads only up to the start of the cargo. Damage is left for the cluster to report. */
  public static boolean isIn(InputStream in) throws IOException {
    if (!ChunkHead.begins(ByteString.copyFrom(in.readNBytes(ChunkHead.BYTES)))) {
      return false;
    }
    CodedInputStream fields = CodedInputStream.newInstance(in);
    try {
      for (int tag = fields.readTag(); tag != 0; tag = fields.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) == Chunk.CARGO_FIELD_NUMBER) {
          int size = Math.min(fields.readRawVarint32(), ChunkFormat.FRAME_HEADER_BYTES_MAX);
          ByteString start = ByteString.copyFrom(fields.readRawBytes(size));
          return ChunkFormat.cargoBytes(Chunk.newBuilder().setCargo(start).build())
              > ChunkFormat.CARGO_BYTES_MAX;
        }
        fields.skipField(tag);
      }
      return false;
    } catch (InvalidProtocolBufferException damaged) {
      return false;
    }
  }

  /** Hands over chunks that hold the same records and cover the same keys. */
  public static void recut(ByteString bytes, String label, Consumer<ByteString> sink) {
    Chunk chunk = ChunkFormat.read(bytes, label, Integer.MAX_VALUE);
    PackedCargo whole = ChunkFormat.unpack(chunk, label);
    OversizedChunk cuts = new OversizedChunk(chunk, sink);
    VersionTrail.of(Pages.versions(whole.records())).forEach(cuts::add);
    cuts.cargo.addAllUnchangedStops(whole.terms().getUnchangedStopsList());
    cuts.endAt(chunk.getSpan().getTo());
  }

  private void add(VersionTrail trail) {
    boolean inPieces =
        ChunkBounds.mayGoInPieces(trail.key()) && LongTrail.isCutShort(trail.versions());
    if (inPieces || bytes >= LongTrail.BYTES_MAX) {
      endAt(trail.key());
    }
    for (Version version : trail.versions()) {
      if (bytes >= LongTrail.BYTES_MAX && (inPieces || Keys.part(trail.key()) == Part.CONTENT)) {
        endAt(ChunkBounds.of(version));
      }
      cargo.addRecords(version);
      bytes += version.getSerializedSize();
    }
    if (inPieces) {
      endAt(ChunkBounds.past(trail.key()));
    }
  }

  private void endAt(ByteString to) {
    if (Spans.ORDER.compare(from, to) < 0) {
      sink.accept(ChunkFormat.write(chunk.getRun(), Spans.between(from, to), cargo.build()));
      cargo.clearRecords();
      from = to;
      bytes = 0;
    }
  }
}
