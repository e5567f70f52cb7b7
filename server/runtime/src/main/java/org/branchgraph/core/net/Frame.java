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

  byte[] reply(Failure failure) {
    byte[] message = failure.getMessage().getBytes(UTF_8);
    @SuppressWarnings("EnumOrdinal") // The order of the kinds is part of the wire format.
    Frame header = new Frame(FAILURE, callerLane, call, failure.kind().ordinal(), slot, 0, urgency);
    return header.start(message.length).put(message).array();
  }

  @SuppressWarnings("EnumOrdinal")
  Failure failure(byte[] frame) {
    String message = new String(frame, BYTES, frame.length - BYTES, UTF_8);
    return Failure.Kind.values()[code].because(message);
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
