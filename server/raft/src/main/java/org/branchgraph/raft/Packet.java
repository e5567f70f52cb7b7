package org.branchgraph.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.net.Protos;
import org.branchgraph.raft.consensus.Append;
import org.branchgraph.raft.consensus.AppendReply;
import org.branchgraph.raft.consensus.HeartbeatReply;
import org.branchgraph.raft.consensus.LeaderHeartbeat;
import org.branchgraph.raft.consensus.LogEntry;
import org.branchgraph.raft.consensus.Message;
import org.branchgraph.raft.format.Envelope;

/**
 * What one lane has for one node, of any groups. The messages of a group in good health have fixed
 * layouts, since protobuf's five levels of nesting cost more to parse than Raft takes to answer.
 * Any other envelope travels as protobuf.
 *
 * <pre>
 * packet          = (kind(1) envelope)...
 * append          = header previous index(8) previous term(8) commit(8) count(4) entry...
 * acknowledgement = header index(8)
 * heartbeat       = header commit(8) round(8)
 * heartbeat reply = header round(8)
 * closing         = heartbeat closed(8)
 * promise         = heartbeat reply promised(8)
 * other           = length(4) protobuf
 * header          = group(4) from(4) to(4) counter(8) heard(8) checked(8) term(8)
 * entry           = term(8) length(4) data
 * </pre>
 */
public final class Packet {
  private static final byte OTHER = 0;
  private static final byte APPEND = 1;
  private static final byte ACKNOWLEDGEMENT = 2;
  private static final byte HEARTBEAT = 3;
  private static final byte HEARTBEAT_REPLY = 4;
  private static final byte CLOSING = 5;
  private static final byte PROMISE = 6;

  private static final int HEADER_BYTES = 3 * Integer.BYTES + 4 * Long.BYTES;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] frame;
  private int at;

  private Packet(byte[] frame) {
    this.frame = frame;
  }

  public static byte[] encode(List<Envelope> envelopes) {
    int bytes = 0;
    for (Envelope envelope : envelopes) {
      bytes += bytesOf(envelope);
    }
    Packet packet = new Packet(new byte[bytes]);
    for (Envelope envelope : envelopes) {
      packet.putEnvelope(envelope);
    }
    return packet.frame;
  }

  /** The entries' data are views of the frame, which must not change. */
  public static List<Envelope> decode(byte[] frame) {
    List<Envelope> envelopes = new ArrayList<>(2);
    for (Packet packet = new Packet(frame); packet.at < frame.length; ) {
      envelopes.add(packet.getEnvelope());
    }
    return envelopes;
  }

  static int bytesOf(Envelope envelope) {
    return Byte.BYTES
        + switch (kindOf(envelope)) {
          case APPEND -> HEADER_BYTES + bytesOf(envelope.getMessage().getAppend());
          case ACKNOWLEDGEMENT, HEARTBEAT_REPLY -> HEADER_BYTES + Long.BYTES;
          case HEARTBEAT, PROMISE -> HEADER_BYTES + 2 * Long.BYTES;
          case CLOSING -> HEADER_BYTES + 3 * Long.BYTES;
          default -> Integer.BYTES + envelope.getSerializedSize();
        };
  }

  private static int bytesOf(Append append) {
    int bytes = 3 * Long.BYTES + Integer.BYTES;
    for (int i = 0; i < append.getEntriesCount(); i++) {
      bytes += Long.BYTES + Integer.BYTES + append.getEntries(i).getData().size();
    }
    return bytes;
  }

  private static byte kindOf(Envelope envelope) {
    if (envelope.getCeiling() != 0 || envelope.getStoreCounter() || envelope.getApplied() != 0) {
      return OTHER;
    }
    Message message = envelope.getMessage();
    return switch (message.getKindCase()) {
      case APPEND -> changesVoters(message.getAppend()) ? OTHER : APPEND;
      case APPEND_REPLY -> accepts(message.getAppendReply()) ? ACKNOWLEDGEMENT : OTHER;
      case HEARTBEAT -> message.getHeartbeat().hasClosed() ? CLOSING : HEARTBEAT;
      case HEARTBEAT_REPLY ->
          message.getHeartbeatReply().getPromised() != 0 ? PROMISE : HEARTBEAT_REPLY;
      default -> OTHER;
    };
  }

  private static boolean accepts(AppendReply reply) {
    return !reply.getRejected() && reply.getHint() == 0;
  }

  private static boolean changesVoters(Append append) {
    for (int i = 0; i < append.getEntriesCount(); i++) {
      if (append.getEntries(i).getVotersCount() > 0 || append.getEntries(i).hasReplacement()) {
        return true;
      }
    }
    return false;
  }

  private void putEnvelope(Envelope envelope) {
    byte kind = kindOf(envelope);
    frame[at++] = kind;
    if (kind == OTHER) {
      putBytes(envelope.toByteString());
      return;
    }
    Message message = envelope.getMessage();
    putInt(envelope.getGroup());
    putInt(envelope.getFrom());
    putInt(envelope.getTo());
    putLong(envelope.getCounter());
    putLong(envelope.getHeard());
    putLong(envelope.getChecked());
    putLong(message.getTerm());
    switch (kind) {
      case APPEND -> putAppend(message.getAppend());
      case ACKNOWLEDGEMENT -> putLong(message.getAppendReply().getIndex());
      case HEARTBEAT, CLOSING -> {
        putLong(message.getHeartbeat().getCommit());
        putLong(message.getHeartbeat().getRound());
        if (kind == CLOSING) {
          putLong(message.getHeartbeat().getClosed());
        }
      }
      case HEARTBEAT_REPLY, PROMISE -> {
        putLong(message.getHeartbeatReply().getRound());
        if (kind == PROMISE) {
          putLong(message.getHeartbeatReply().getPromised());
        }
      }
      default -> throw unknown(kind);
    }
  }

  private Envelope getEnvelope() {
    byte kind = frame[at++];
    if (kind == OTHER) {
      return Protos.parseShared(Envelope.parser(), getBytes());
    }
    Envelope.Builder envelope =
        Envelope.newBuilder()
            .setGroup(getInt())
            .setFrom(getInt())
            .setTo(getInt())
            .setCounter(getLong())
            .setHeard(getLong())
            .setChecked(getLong());
    Message.Builder message = Message.newBuilder().setTerm(getLong());
    switch (kind) {
      case APPEND -> message.setAppend(getAppend());
      case ACKNOWLEDGEMENT -> message.setAppendReply(AppendReply.newBuilder().setIndex(getLong()));
      case HEARTBEAT, CLOSING -> {
        LeaderHeartbeat.Builder heartbeat =
            LeaderHeartbeat.newBuilder().setCommit(getLong()).setRound(getLong());
        message.setHeartbeat(kind == CLOSING ? heartbeat.setClosed(getLong()) : heartbeat);
      }
      case HEARTBEAT_REPLY, PROMISE ->
          message.setHeartbeatReply(
              HeartbeatReply.newBuilder()
                  .setRound(getLong())
                  .setPromised(kind == PROMISE ? getLong() : 0));
      default -> throw unknown(kind);
    }
    return envelope.setMessage(message).build();
  }

  private static IllegalArgumentException unknown(byte kind) {
    return new IllegalArgumentException("an envelope of the unknown kind " + kind);
  }

  private void putAppend(Append append) {
    putLong(append.getPreviousIndex());
    putLong(append.getPreviousTerm());
    putLong(append.getCommit());
    putInt(append.getEntriesCount());
    for (int i = 0; i < append.getEntriesCount(); i++) {
      putLong(append.getEntries(i).getTerm());
      putBytes(append.getEntries(i).getData());
    }
  }

  private Append getAppend() {
    Append.Builder append =
        Append.newBuilder()
            .setPreviousIndex(getLong())
            .setPreviousTerm(getLong())
            .setCommit(getLong());
    for (int left = getInt(); left > 0; left--) {
      append.addEntries(LogEntry.newBuilder().setTerm(getLong()).setData(getBytes()));
    }
    return append.build();
  }

  private void putInt(int value) {
    INT.set(frame, advance(Integer.BYTES), value);
  }

  private int getInt() {
    return (int) INT.get(frame, advance(Integer.BYTES));
  }

  private void putLong(long value) {
    LONG.set(frame, advance(Long.BYTES), value);
  }

  private long getLong() {
    return (long) LONG.get(frame, advance(Long.BYTES));
  }

  private void putBytes(ByteString bytes) {
    putInt(bytes.size());
    bytes.copyTo(frame, advance(bytes.size()));
  }

  private ByteString getBytes() {
    int length = getInt();
    return UnsafeByteOperations.unsafeWrap(frame, advance(length), length);
  }

  /** Returns where those bytes start. */
  private int advance(int bytes) {
    at += bytes;
    return at - bytes;
  }
}
