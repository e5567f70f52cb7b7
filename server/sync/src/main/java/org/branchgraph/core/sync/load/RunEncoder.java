package org.branchgraph.core.sync.load;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Link;
import org.branchgraph.api.LoadRefusal;
import org.branchgraph.api.LoadRows;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.shard.StoredValues;
import org.branchgraph.core.shard.load.RowFrames.Row;
import org.branchgraph.core.store.PackedContent;
import org.jspecify.annotations.Nullable;

/** Turns a client's {@link LoadRows} into the store's rows, in order. Slow. */
final class RunEncoder {
  /** A refused one has no rows. */
  record Run(List<Row> rows, @Nullable LoadRefusal refusal) {}

  private final int layer;
  private final long stamp;
  private final List<Row> rows = new ArrayList<>();

  private RunEncoder(LoadJob job) {
    layer = job.getLayer();
    stamp = job.getState().getStamp();
  }

  static Run encode(LoadJob job, ByteString encoded) {
    RunEncoder encoder = new RunEncoder(job);
    try {
      encoder.read(encoded.newCodedInput());
    } catch (IOException e) {
      return refused(LoadJobs.because("the rows are malformed: " + e.getMessage()));
    } catch (Failure beyondLimit) {
      return refused(LoadJobs.because(beyondLimit.getMessage()));
    }
    List<Row> rows = encoder.rows;
    rows.sort((one, other) -> Arrays.compareUnsigned(one.key(), other.key()));
    // An entity's second row may be the cause of its links' too.
    return IntStream.range(1, rows.size())
        .filter(i -> Arrays.equals(rows.get(i - 1).key(), rows.get(i).key()))
        .mapToObj(i -> Keys.recordKey(rows.get(i).key()))
        .min(Comparator.comparing(Keys::part))
        .map(key -> refused(repeated(key)))
        .orElseGet(() -> new Run(rows, null));
  }

  private static Run refused(LoadRefusal.Builder refusal) {
    return new Run(List.of(), refusal.build());
  }

  private static LoadRefusal.Builder repeated(ByteString key) {
    if (Keys.part(key) == Part.HEADER) {
      String id = Keys.entity(key);
      return LoadJobs.because("the id '%s' has two rows".formatted(id)).setRepeatedId(id);
    }
    Link link = Keys.link(key).build();
    return LoadJobs.because(
            "the link from '%s' to '%s' has two rows".formatted(link.getSource(), link.getTarget()))
        .setRepeatedLink(link);
  }

  /** One at a time, since messages take many times the room of their bytes. */
  private void read(CodedInputStream in) throws IOException {
    in.setRecursionLimit(Protos.CLIENTS_DEPTH_MAX);
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      boolean isMessage = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      switch (isMessage ? WireFormat.getTagFieldNumber(tag) : 0) {
        case LoadRows.ENTITIES_FIELD_NUMBER -> addEntity(next(in, Entity.parser()));
        case LoadRows.OUTGOING_FIELD_NUMBER -> addLink(next(in, Link.parser()), true);
        case LoadRows.INCOMING_FIELD_NUMBER -> addLink(next(in, Link.parser()), false);
        default -> throw new IOException("a row is of unknown kind");
      }
    }
  }

  private static <M extends MessageLite> M next(CodedInputStream in, Parser<M> parser)
      throws IOException {
    return in.readMessage(parser, ExtensionRegistryLite.getEmptyRegistry());
  }

  private void addEntity(Entity entity) {
    Limits.check(Edit.newBuilder().setCreate(entity).build());
    String id = entity.getId();
    if (id.equals(Keys.ROOT)) {
      throw INVALID_ARGUMENT.because("every branch has root already; change it by a commit");
    }
    add(Records.header(id, entity.getType(), entity.getPropsList()));
    if (!entity.getContent().isEmpty()) {
      add(Records.content(id, entity.getContent()));
    }
    if (entity.getKept() && !Chunks.isChunk(id)) {
      add(Records.kept(id, true));
    }
  }

  private void addLink(Link link, boolean outgoing) {
    Limits.check(Edit.newBuilder().setLink(link).build());
    add(Records.of(outgoing ? Keys.out(link) : Keys.in(link), Records.linkValue(link)));
  }

  private void add(Version record) {
    byte[] key = Keys.stored(layer, record.getKey(), stamp);
    byte[] value = StoredValues.of(record);
    rows.add(
        record.getContent().isEmpty()
            ? new Row(key, value)
            : new Row(key, value, PackedContent.pack(record.getContent().toByteArray())));
  }
}
