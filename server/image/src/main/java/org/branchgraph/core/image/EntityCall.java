package org.branchgraph.core.image;

import com.google.protobuf.BytesValue;
import java.nio.ByteBuffer;
import org.branchgraph.core.graph.CompactPage;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.jspecify.annotations.Nullable;

/**
 * The wire format of reads from one part of an image of entities.
 *
 * <pre>
 * call   = image(8) part(4) read...
 * read   = window(1) length of bounds(2) bounds, as {@link Span#packedBounds} gives them
 * answer = length of the page(4) last window in which it holds(1) {@link CompactPage}
 *        | -1(4) if the shards must be asked
 * </pre>
 */
final class EntityCall {
  /** Its caller has drawn no memory for an answer, so a longer page is left to the shards. */
  private static final int PAGE_BYTES_MAX = 16 << 10;

  private static final int NAME_BYTES = Long.BYTES + Integer.BYTES;
  private static final int USUAL_ANSWER_BYTES = 384;
  private static final int USUAL_READ_BYTES = 24;
  private static final int NO_ANSWER = -1;
  private static final int WINDOW_MAX = 255;

  /** A page, which holds in all windows up to this one. */
  record Answer(CompactPage page, int window) {}

  private final Output request = new Output(NAME_BYTES + 4 * USUAL_READ_BYTES);

  EntityCall(long image, int part) {
    request.extend(NAME_BYTES);
    request.view().putLong(image).putInt(part);
  }

  void add(int window, Span span) {
    byte[] bounds = span.packedBounds();
    request
        .put(window)
        .put(bounds.length >> Byte.SIZE)
        .put(bounds.length)
        .put(bounds, 0, bounds.length);
  }

  BytesValue request() {
    return BytesValue.of(request.shared());
  }

  /** The holder's side. */
  static BytesValue serve(BytesValue call, Holder holder) {
    ByteBuffer in = ByteBuffer.wrap(call.getValue().toByteArray());
    PartName name = PartName.newBuilder().setImage(in.getLong()).setPart(in.getInt()).build();
    EntityPart part = holder.readable(name, 0, EntityPart.class);
    Output reply = new Output(USUAL_ANSWER_BYTES * (1 + in.remaining() / USUAL_READ_BYTES));
    while (in.hasRemaining()) {
      int window = Byte.toUnsignedInt(in.get());
      byte[] bounds = new byte[in.getChar()];
      in.get(bounds);
      part.requireServes(window);
      answer(part, window, bounds, reply);
    }
    return BytesValue.of(reply.shared());
  }

  private static void answer(EntityPart part, int window, byte[] bounds, Output reply) {
    Span span = Span.unpack(bounds);
    Page owned = part.point(span, window, PAGE_BYTES_MAX);
    if (owned == null) {
      reply.room(Integer.BYTES).putInt(NO_ANSWER);
    } else {
      CompactPage page = CompactPage.of(owned, span);
      ByteBuffer out = reply.room(Integer.BYTES + 1 + page.bytes());
      page.copyTo(
          out.putInt(page.bytes())
              .put((byte) Math.min(WINDOW_MAX, part.wrongFrom(span.hash()) - 1)));
    }
  }

  /** Each page gets an array of its own, since each is charged to another request. */
  static @Nullable Answer nextAnswer(ByteBuffer reply) {
    int length = reply.getInt();
    if (length == NO_ANSWER) {
      return null;
    }
    int window = Byte.toUnsignedInt(reply.get());
    byte[] page = new byte[length];
    reply.get(page);
    return new Answer(new CompactPage(page, 0, length), window);
  }
}
