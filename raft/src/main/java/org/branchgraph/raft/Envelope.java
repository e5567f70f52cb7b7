package org.branchgraph.raft;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.branchgraph.core.net.Protos;

/**
 * The header of a frame between two members of a group.
 *
 * @param from the sender's incarnation
 * @param to the recipient's incarnation
 * @param counter the sender's durable counter
 * @param heard the highest counter that the sender has heard from the recipient
 * @param checked the last such value that came the other way, and that the sender found true
 */
record Envelope(
    Kind kind, int group, int from, int to, long call, long counter, long heard, long checked) {
  private static final int BYTES = 45;
  private static final Kind[] KINDS = Kind.values();

  /** Ordinals are on the wire: add new kinds at the end. */
  enum Kind {
    APPEND,
    VOTE,
    TIMEOUT_NOW,
    INSTALL,
    FETCH,
    REPLY,
    /** In place of a reply: the member is not there, or could not do it. It is no testimony. */
    REFUSAL,
    /** An append without entries that needs no reply. */
    COMMITTED,
    /** Asks for news. */
    GREETING,
    /** Nothing but the envelope's counters. */
    NEWS,
    /** The sender has gone on without writes that the recipient saw it make. */
    FORSAKEN
  }

  static Envelope of(byte[] frame) {
    ByteBuffer in = ByteBuffer.wrap(frame);
    return new Envelope(
        KINDS[in.get()],
        in.getInt(),
        in.getInt(),
        in.getInt(),
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getLong());
  }

  /** Byte fields of the result are views of the frame. */
  static <M> M body(Parser<? extends M> parser, byte[] frame) {
    return Protos.parseShared(parser, frame, BYTES);
  }

  /** A frame with the body in place, and room for an envelope. */
  static byte[] frameFor(MessageLite body) {
    byte[] frame = new byte[BYTES + body.getSerializedSize()];
    try {
      body.writeTo(CodedOutputStream.newInstance(frame, BYTES, frame.length - BYTES));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return frame;
  }

  @SuppressWarnings("EnumOrdinal") // The order of the kinds is part of the wire format.
  byte[] writeInto(byte[] frame) {
    ByteBuffer out = ByteBuffer.wrap(frame).put((byte) kind.ordinal());
    out.putInt(group)
        .putInt(from)
        .putInt(to)
        .putLong(call)
        .putLong(counter)
        .putLong(heard)
        .putLong(checked);
    return frame;
  }
}
