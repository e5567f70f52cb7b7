package org.branchgraph.core.sync.chunk;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.common.base.Utf8;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.branchgraph.api.ApplyRequest;
import org.branchgraph.api.ChunkHead;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.api.Run;
import org.branchgraph.api.SourceBranch;
import org.branchgraph.api.Value;
import org.branchgraph.core.compare.ApiRanges;
import org.branchgraph.core.compare.Sum;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.ContentRef;
import org.branchgraph.core.graph.Header;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.LinkProps;
import org.branchgraph.core.graph.Origins;
import org.branchgraph.core.graph.PageWriter;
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

  private static final int RECORD_TAG = Cargo.RECORDS_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int STEP_TAG =
      Cargo.HASH_STEPS_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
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
      if (!ChunkBounds.span(ApiRanges.of(Span.of(chunk.getSpan())))
              .toMessage()
              .equals(chunk.getSpan())
          || size < 0
          || size > cargoBytesMax) {
        throw INVALID_ARGUMENT.because("its range or size is impossible");
      }
      return chunk;
    } catch (InvalidProtocolBufferException | ZstdException | Failure e) {
      throw damaged(label, e.getMessage());
    }
  }

  /** It stands for all of the request's, in a queue. Nothing is checked or copied. */
  public static SourceBranch firstBranch(ApplyRequest request) {
    if (request.getChunksCount() == 0 || !ChunkHead.begins(request.getChunks(0))) {
      return SourceBranch.getDefaultInstance();
    }
    CodedInputStream body = request.getChunks(0).substring(ChunkHead.BYTES).newCodedInput();
    body.enableAliasing(true);
    try {
      return Chunk.parseFrom(body).getRun().getBranch();
    } catch (IOException damaged) {
      return SourceBranch.getDefaultInstance();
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
  public static PackedCargo unpack(Chunk chunk, String label) {
    try {
      byte[] bytes = Zstd.decompress(chunk.getCargo().toByteArray(), (int) cargoBytes(chunk));
      PackedCargo cargo = pack(UnsafeByteOperations.unsafeWrap(bytes), chunk, label);
      List<Long> unchanged = cargo.terms().getUnchangedStopsList();
      if (!Comparators.isInStrictOrder(unchanged, Long::compare)
          || !unchanged.stream().allMatch(stamp -> isInRun(stamp, chunk))) {
        throw damaged(label, "it has a stamp that is out of place");
      }
      return cargo;
    } catch (IOException | ZstdException e) {
      throw damaged(label, e.getMessage());
    }
  }

  /** Parses and checks one record at a time. */
  private static PackedCargo pack(ByteString cargo, Chunk chunk, String label) throws IOException {
    CodedInputStream in = cargo.newCodedInput();
    in.enableAliasing(true);
    PageWriter records = new PageWriter(cargo.size());
    LongList steps = new LongArrayList();
    Cargo.Builder terms = Cargo.newBuilder();
    Version previous = null;
    for (int start = 0, tag = in.readTag();
        tag != 0;
        start = in.getTotalBytesRead(), tag = in.readTag()) {
      if (tag == RECORD_TAG) {
        Version record = in.readMessage(Version.parser(), ExtensionRegistryLite.getEmptyRegistry());
        if (!isSound(record)
            || !isInRun(record.getStamp(), chunk)
            || !(previous == null ? isInSpan(record, chunk) : follows(record, previous))) {
          throw misplaced(label);
        }
        records.add(record);
        previous = record;
      } else if (tag == STEP_TAG) {
        ByteString step = in.readBytes();
        if (step.size() != Sum.BYTES) {
          throw damaged(label, "it has a malformed hash");
        }
        PackedCargo.addStep(Sum.parse(step), steps);
      } else {
        in.skipField(tag);
        terms.mergeFrom(cargo.substring(start, in.getTotalBytesRead()));
      }
    }
    if (previous != null && !isInSpan(previous, chunk)) {
      throw misplaced(label);
    }
    return new PackedCargo(records.build(), steps, terms.build());
  }

  private static Failure misplaced(String label) {
    return damaged(label, "it has a record that is malformed or out of place");
  }

  private static boolean follows(Version record, Version previous) {
    int order = Spans.ORDER.compare(previous.getKey(), record.getKey());
    return order < 0 || (order == 0 && previous.getStamp() < record.getStamp());
  }

  private static boolean isInSpan(Version record, Chunk chunk) {
    ByteString piece = ChunkBounds.pieceKey(chunk.getSpan().getTo());
    return (piece == null || piece.equals(record.getKey()))
        && Spans.contains(Span.of(chunk.getSpan()), ChunkBounds.of(record));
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
        || !(Keys.part(key).isData() || Keys.part(key) == Part.CONDEMNED || Markers.travels(key))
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

  /** For bytes that are laid out as a key: its texts are UTF-8, and its hash is that of its id. */
  private static boolean isCanonical(ByteString key) {
    ByteBuffer bytes = ByteBuffer.wrap(key.toByteArray());
    int part = Keys.partOffset(key);
    int id = Keys.HASH_BYTES + Short.BYTES;
    for (int text = part + 1; text < key.size(); text += Short.BYTES + bytes.getShort(text)) {
      if (!Utf8.isWellFormed(bytes.array(), text + Short.BYTES, bytes.getShort(text))) {
        return false;
      }
    }
    return part > id
        && Utf8.isWellFormed(bytes.array(), id, part - id)
        && bytes.getInt(0) == (int) Keys.wideHash(bytes.array(), id, part - id);
  }

  private static Failure damaged(String label, @Nullable String how) {
    return INVALID_ARGUMENT.because(label + " is damaged (" + how + "); copy or export it again");
  }
}
