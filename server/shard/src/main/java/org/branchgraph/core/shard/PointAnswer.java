package org.branchgraph.core.shard;

import com.google.protobuf.BytesValue;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.graph.CompactPage;

/**
 * A replica's answer to a {@link PointRead}. A reply has one for each read of its call, in order.
 *
 * <pre>
 * answer = length of the page(4) from(8) until(8) forgottenIn(8) page
 *        | complement of a refusal's ordinal(4)
 * </pre>
 */
@SuppressWarnings("EnumOrdinal") // The order of the refusals is part of the wire format.
public sealed interface PointAnswer {
  /**
   * The records that a fork can inherit, which are the same at all stamps between the two.
   *
   * @param forgottenIn see {@link LayerPages#forgottenIn}
   */
  record Found(long from, long until, long forgottenIn, CompactPage page) implements PointAnswer {}

  /** Why there is no page. */
  enum Refused implements PointAnswer {
    /** This node has no replica of the shard, or one that lags. */
    ASK_ANOTHER_REPLICA,

    /** The answer is large, has to be waited for, or is an error: all work for a scan. */
    SCAN_INSTEAD
  }

  static BytesValue encode(List<PointAnswer> answers) {
    int bytes = Integer.BYTES * answers.size();
    for (PointAnswer answer : answers) {
      bytes += answer instanceof Found found ? 3 * Long.BYTES + found.page.bytes() : 0;
    }

    ByteBuffer out = ByteBuffer.allocate(bytes);
    for (PointAnswer answer : answers) {
      if (answer instanceof Found found) {
        out.putInt(found.page.bytes());
        found.page.copyTo(out.putLong(found.from).putLong(found.until).putLong(found.forgottenIn));
      } else {
        out.putInt(~((Refused) answer).ordinal());
      }
    }
    return BytesValue.of(UnsafeByteOperations.unsafeWrap(out.array()));
  }

  /** Each page gets an array of its own, since each is charged to another request. */
  static List<PointAnswer> decode(BytesValue reply) {
    List<PointAnswer> answers = new ArrayList<>(2);
    for (ByteBuffer in = reply.getValue().asReadOnlyByteBuffer(); in.hasRemaining(); ) {
      int length = in.getInt();
      if (length < 0) {
        answers.add(Refused.values()[~length]);
      } else {
        byte[] page = new byte[length];
        answers.add(
            new Found(in.getLong(), in.getLong(), in.getLong(), new CompactPage(page, 0, length)));
        in.get(page);
      }
    }
    return answers;
  }
}
