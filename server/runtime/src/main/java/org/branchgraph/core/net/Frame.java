package org.branchgraph.core.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Pace;

/**
 * The header of a call or its answer: {@code type(1) lane(1) call(8) code(4) slot(4) patience(4)
 * urgency(1)}. The code is a request's method, or a failure's kind. The patience is how long the
 * caller waits, in milliseconds.
 *
 * <p>Earlier releases number the kinds in two ways, so a failure's code is in its receiver's. From
 * 0.7.0 on, its patience also holds the kind's present number plus one, which needs no knowledge of
 * the peer.
 */
record Frame(
    byte type,
    int callerLane,
    long call,
    int code,
    int slot,
    int patienceMillis,
    Pace.Urgency urgency) {
  static final byte REQUEST = 0;
  static final byte REPLY = 1;
  static final byte FAILURE = 2;
  static final int BYTES = 23;
  private static final List<Pace.Urgency> URGENCIES = List.of(Pace.Urgency.values());
  private static final List<Failure.Kind> KINDS = List.of(Failure.Kind.values());
  private static final List<Failure.Kind> KINDS_OF_0_4_1 =
      KINDS.stream().filter(kind -> kind != Failure.Kind.NO_REPLICA).toList();

  static Frame of(byte[] frame) {
    ByteBuffer in = ByteBuffer.wrap(frame);
    return new Frame(
        in.get(),
        in.get(),
        in.getLong(),
        in.getInt(),
        in.getInt(),
        in.getInt(),
        URGENCIES.get(in.get()));
  }

  byte[] with(MessageLite body) {
    int size = body.getSerializedSize();
    byte[] frame = start(size).array();
    try {
      body.writeTo(CodedOutputStream.newInstance(frame, BYTES, size));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return frame;
  }

  byte[] reply(MessageLite body) {
    return new Frame(REPLY, callerLane, call, 0, slot, 0, urgency).with(body);
  }

  /**
   * @param toOldNumbering whether the caller may number the kinds as release 0.4.1 does
   */
  byte[] reply(Failure failure, boolean toOldNumbering) {
    byte[] message = failure.getMessage().getBytes(UTF_8);
    Failure.Kind kind = failure.kind();
    int callersCode =
        toOldNumbering
            ? KINDS_OF_0_4_1.indexOf(kind == Failure.Kind.NO_REPLICA ? Failure.Kind.CUT_OFF : kind)
            : KINDS.indexOf(kind);
    Frame header =
        new Frame(FAILURE, callerLane, call, callersCode, slot, KINDS.indexOf(kind) + 1, urgency);
    return header.start(message.length).put(message).array();
  }

  Failure failure(byte[] frame, boolean fromOldNumbering) {
    Failure.Kind kind =
        patienceMillis > 0
            ? KINDS.get(patienceMillis - 1)
            : (fromOldNumbering ? KINDS_OF_0_4_1 : KINDS).get(code);
    return kind.because(new String(frame, BYTES, frame.length - BYTES, UTF_8));
  }

  private ByteBuffer start(int bodyBytes) {
    ByteBuffer out = ByteBuffer.allocate(BYTES + bodyBytes);
    return out.put(type)
        .put((byte) callerLane)
        .putLong(call)
        .putInt(code)
        .putInt(slot)
        .putInt(patienceMillis)
        .put((byte) URGENCIES.indexOf(urgency));
  }
}
