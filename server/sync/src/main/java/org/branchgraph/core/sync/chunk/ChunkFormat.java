package org.branchgraph.core.sync.chunk;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import org.branchgraph.api.ChunkHead;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.api.Run;
import org.branchgraph.api.Value;
import org.branchgraph.core.compare.Ranges;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.ContentRef;
import org.branchgraph.core.graph.Header;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.LinkProps;
import org.branchgraph.core.graph.Origins;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.sync.Cargo;
import org.branchgraph.core.sync.Chunk;
import org.branchgraph.core.sync.lineage.Markers;
import org.branchgraph.core.sync.lineage.Runs;
import org.jspecify.annotations.Nullable;

/**
 * A chunk as bytes, on the wire and in files: a {@link ChunkHead} and a {@link Chunk}. What comes
 * in is trusted in nothing.
 */
public final class ChunkFormat {
  /**
   * Rises with every change that an older release would misread. Format 1 has no descents, markers,
   * sweeps or unchanged stops. Format 2 has a record of each sweep in place of remains, and in
   * format 3 those do not name their sweep.
   */
  private static final byte FORMAT = 4;

  private static final int COMPRESSION_LEVEL = 1;
  private static final int CARGO_COPIES = 6;
  private static final int BYTES_PER_RECORD = 400;

  /** Room for the largest record that a transaction can write. */
  static final int CARGO_BYTES_MAX = Limits.TRANSACTION_BYTES_MAX + (16 << 20);

  static final int FRAME_HEADER_BYTES_MAX = 18;

  private ChunkFormat() {}

  public static ByteString write(Run run, Span span, Cargo cargo) {
    if (cargo.getSerializedSize() > CARGO_BYTES_MAX) {
      throw INVALID_ARGUMENT.because("a record is too large for a chunk; make it smaller");
    }
    byte[] compressed = Zstd.compress(cargo.toByteArray(), COMPRESSION_LEVEL);
    ByteString body =
        Chunk.newBuilder()
            .setRun(run)
            .setSpan(span.toMessage())
            .setRecords(cargo.getRecordsCount())
            .setCargo(UnsafeByteOperations.unsafeWrap(compressed))
            .build()
            .toByteString();
    return ChunkHead.of(FORMAT, body).concat(body);
  }

  /** Leaves the cargo packed. The label names the chunk in errors. */
  public static Chunk read(ByteString bytes, String label) {
    return read(bytes, label, CARGO_BYTES_MAX);
  }

  static Chunk read(ByteString bytes, String label, int cargoBytesMax) {
    if (!ChunkHead.begins(bytes)) {
      throw INVALID_ARGUMENT.because(label + " is no chunk; `sync --export` writes them");
    }
    int format = ChunkHead.format(bytes);
    if (format < 1 || format > FORMAT) {
      throw INVALID_ARGUMENT.because(
          "%s has chunk format %s, and this release knows only up to %s; upgrade this cluster"
              .formatted(label, format, FORMAT));
    }
    if (!ChunkHead.matches(bytes)) {
      throw damaged(label, "its checksum does not match");
    }
    try {
      Chunk chunk = Chunk.parseFrom(bytes.substring(ChunkHead.BYTES));
      Runs.check(chunk.getRun());
      long size = cargoBytes(chunk);
      if (!Bounds.span(Ranges.of(Span.of(chunk.getSpan()))).toMessage().equals(chunk.getSpan())
          || size < 0
          || size > cargoBytesMax) {
        throw INVALID_ARGUMENT.because("its range or size is impossible");
      }
      return chunk;
    } catch (InvalidProtocolBufferException | ZstdException | Failure e) {
      throw damaged(label, e.getMessage());
    }
  }

  /** About what it takes of the heap to pack or to store such a cargo. */
  public static long weight(long cargoBytes, long records) {
    return CARGO_COPIES * cargoBytes + BYTES_PER_RECORD * records;
  }

  /** The size of the cargo once unpacked. */
  public static long cargoBytes(Chunk chunk) {
    ByteString cargo = chunk.getCargo();

    byte[] header =
        cargo.substring(0, Math.min(FRAME_HEADER_BYTES_MAX, cargo.size())).toByteArray();
    return header.length == 0 ? -1 : Zstd.getFrameContentSize(header);
  }

  /** Slow: call it off the lane. */
  public static Cargo unpack(Chunk chunk, String label) {
    try {
      Cargo cargo =
          Cargo.parseFrom(Zstd.decompress(chunk.getCargo().toByteArray(), (int) cargoBytes(chunk)));
      Version previous = null;
      for (Version record : cargo.getRecordsList()) {
        if (!isSound(record) || !belongs(record, previous, chunk)) {
          throw damaged(label, "it has a record that is malformed or out of place");
        }
        previous = record;
      }
      List<Long> unchanged = cargo.getUnchangedStopsList();
      if (!Comparators.isInStrictOrder(unchanged, Long::compare)
          || !unchanged.stream().allMatch(stamp -> isInRun(stamp, chunk))) {
        throw damaged(label, "it has a stamp that is out of place");
      }
      return cargo;
    } catch (InvalidProtocolBufferException | ZstdException e) {
      throw damaged(label, e.getMessage());
    }
  }

  private static boolean belongs(Version record, @Nullable Version previous, Chunk chunk) {
    int order = previous == null ? -1 : Spans.ORDER.compare(previous.getKey(), record.getKey());
    ByteString piece = Bounds.pieceKey(chunk.getSpan().getTo());
    return (piece == null || piece.equals(record.getKey()))
        && (order < 0
            || (order == 0 && previous != null && previous.getStamp() < record.getStamp()))
        && isInRun(record.getStamp(), chunk)
        && Spans.contains(Span.of(chunk.getSpan()), Bounds.of(record));
  }

  private static boolean isInRun(long stamp, Chunk chunk) {
    return stamp > Runs.since(chunk.getRun()) && stamp <= Runs.stamp(chunk.getRun());
  }

  /** Reads copy values into replies unparsed, so each must be laid out as a commit's would be. */
  private static boolean isSound(Version sent) throws InvalidProtocolBufferException {
    boolean remains = Remains.areIn(sent);
    if (remains && (sent.hasValue() || !Remains.areWhole(sent.getRemains()))) {
      return false;
    }
    Version record = Remains.uncollected(sent);
    ByteString key = record.getKey();
    int texts = Keys.countTexts(key);
    if (texts < 0
        || !(Keys.part(key).isData() || Keys.part(key) == Part.CONDEMNED || Markers.isMarker(key))
        || !isCanonical(key)
        || (remains && !Keys.part(key).isData())) {
      return false;
    }
    Part part = Keys.part(key);
    if (!record.getContent().isEmpty() && (part != Part.CONTENT || !record.hasValue())) {
      return false;
    }
    ByteString value = record.getValue();
    return switch (part) {
      case HEADER -> {
        Header header = Header.parseFrom(value);
        yield texts == 0
            && Records.headerValue(header.getType(), header.getPropsList()).equals(value);
      }
      case PROP -> texts == 1 && Value.parseFrom(value).isInitialized();
      case CONTENT ->
          texts == 0
              && (!record.hasValue()
                  || (remains && record.getContent().isEmpty()
                      ? ContentRef.parseFrom(value).isInitialized()
                      : Remains.hasContent(record)));
      case CONDEMNED -> texts == 0 && value.equals(Condemned.SWEPT);
      case MERGED -> !record.hasValue() || GlobalSnapshot.parseFrom(value).getCluster() != 0;
      default -> {
        LinkProps link = LinkProps.parseFrom(value);
        yield texts == 3
            && Origins.with(Records.linkValue(link.getPropsList()), link.getOriginsList())
                .equals(value);
      }
    };
  }

  private static boolean isCanonical(ByteString key) {
    String id = Keys.entity(key);
    List<String> rest = Keys.rest(key);
    return !id.isEmpty()
        && Limits.fitsName(id)
        && rest.stream().allMatch(Limits::fitsName)
        && Keys.of(id, Keys.part(key), rest.toArray(String[]::new)).equals(key);
  }

  private static Failure damaged(String label, @Nullable String how) {
    return INVALID_ARGUMENT.because(label + " is damaged (" + how + "); copy or export it again");
  }
}
