package org.branchgraph.core.transaction.read;

import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.ContentRange;
import org.branchgraph.api.Prop;
import org.branchgraph.api.ReadContent;
import org.branchgraph.core.graph.ContentRef;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Messages;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.plan.RecordSource;
import org.branchgraph.core.view.BranchReader;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/** Answers one {@link ReadContent}, from the chunks that its range touches and no others. */
public final class ContentReader {
  private static final int REPLY_BYTES = 4 << 20;

  /** More than any value needs, so that links which were edited by hand cannot make a loop. */
  private static final int DEPTH_MAX = 8;

  /**
   * An entity's content.
   *
   * @param data null if it lies in chunks
   * @param partSize negative unless the entity is an index
   */
  private record Content(String id, long size, @Nullable ByteString data, long partSize) {}

  private final Transaction transaction;
  private final ReadContent request;
  private ByteString data = ByteString.EMPTY;
  private boolean complete = true;

  public ContentReader(Transaction transaction, ReadContent request) {
    this.transaction = transaction;
    this.request = request;
  }

  /** Whether the reply has all of the range. */
  public boolean isComplete() {
    return complete;
  }

  public ContentRange read() {
    Limits.checkId(request.getId());
    Limits.checkName("key", request.getSlot());
    String id = request.hasSlot() ? chunkIn(request.getId(), request.getSlot()) : request.getId();
    Content content = id == null ? null : content(id);
    ContentRange.Builder range =
        ContentRange.newBuilder().setChunk(request.hasSlot() && id != null ? id : "");
    if (content == null) {
      return range.build();
    }
    long size = content.size();
    long start = bound(request.getStart(), size);
    long end = request.hasEnd() ? bound(request.getEnd(), size) : size;
    append(content, start, end, 0);
    complete = start + data.size() >= end;
    return range.setFound(true).setSize(size).setData(data).build();
  }

  private static long bound(long given, long size) {
    return Math.clamp(given < 0 ? size + given : given, 0, size);
  }

  private void append(Content content, long start, long end, int depth) {
    if (start >= end) {
      return;
    } else if (end > content.size() || depth > DEPTH_MAX || content.partSize() == 0) {
      throw damaged();
    } else if (content.data() != null) {
      data = data.concat(content.data().substring((int) start, (int) end));
    } else if (content.partSize() < 0) {
      Content top = part(content, Chunks.FILE_SLOT);
      if (top.size() != content.size()) {
        throw damaged();
      }
      append(top, start, end, depth + 1);
    } else {
      long each = content.partSize();
      for (long i = start / each; i * each < end && data.size() < REPLY_BYTES; i++) {
        long from = Math.max(0, start - i * each);
        append(part(content, Long.toString(i)), from, Math.min(each, end - i * each), depth + 1);
      }
    }
  }

  private Content part(Content whole, String slot) {
    String id = chunkIn(whole.id(), slot);
    Content part = id == null ? null : content(id);
    if (part == null) {
      throw damaged();
    }
    return part;
  }

  private Failure damaged() {
    return NOT_FOUND.because(
        "the size of '%s' or the links to its chunks were edited or imported over; revert that commit"
            .formatted(request.getId()));
  }

  private @Nullable String chunkIn(String owner, String slot) {
    List<String> chunks = Slots.chunksIn(slot, whole(Slots.around(owner, slot), false, Part.IN));
    if (chunks.size() > 1) {
      throw damaged();
    }
    return chunks.isEmpty() ? null : chunks.getFirst();
  }

  private @Nullable Content content(String id) {
    boolean onlySize = request.hasEnd() && request.getEnd() == 0;
    Page body = whole(Spans.entity(id, Part.HEADER, Part.CONDEMNED), !onlySize, Part.OUT);
    transaction.readBarrier().rescue(List.of(body));
    if (!Messages.exists(body)) {
      return null;
    }
    ContentRef stored = ContentRef.getDefaultInstance();
    ByteString bytes = ByteString.EMPTY;
    for (PageCursor record = PageCursor.of(body); record.valid(); record.next()) {
      if (Keys.part(record.key()) == Part.CONTENT) {
        stored = Protos.parse(ContentRef.parser(), record.value());
        bytes = onlySize ? ByteString.EMPTY : record.content();
      }
    }
    List<Prop> props = stored.equals(Slots.STAND_IN) ? Records.props(body) : List.of();
    if (stored.equals(Slots.STAND_IN)
        && Slots.size(props) < 0
        && chunkIn(id, Chunks.FILE_SLOT) != null) {
      throw damaged();
    }
    return Slots.size(props) < 0
        ? new Content(id, stored.getSize(), bytes, -1)
        : new Content(id, Slots.size(props), null, Slots.number(props, Chunks.PART_SIZE));
  }

  private Page whole(Span span, boolean content, Part beyond) {
    RecordSource source =
        RecordSource.paidBy(transaction.requestBudget(), spans -> read(spans, content));
    return source.readAll(List.of(span), beyond).getFirst();
  }

  /**
   * A chunk never changes, so the commit need only check the link to it. It would otherwise
   * conflict with the transaction's own uploads.
   */
  private List<Page> read(List<Span> spans, boolean content) {
    boolean isChecked =
        transaction.isStrong() && !transaction.readsThePast() && !transaction.branch().getMirror();
    if (!isChecked || Keys.entity(spans.getFirst().getFrom()).equals(request.getId())) {
      return transaction.read(spans, 0, content);
    }
    BranchReader layers = transaction.layers();
    View view = View.of(layers.catalog().view(), transaction.branch(), transaction.snapshot());
    return transaction.withEdits(
        spans, layers.reader().read(view, spans, 0, content, transaction.deadline()));
  }
}
