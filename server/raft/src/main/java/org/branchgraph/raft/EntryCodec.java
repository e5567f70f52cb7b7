package org.branchgraph.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.List;
import org.branchgraph.core.net.Protos;
import org.branchgraph.raft.consensus.LogEntry;
import org.branchgraph.raft.format.Configuration;

/** An entry on disk: {@code index(8) term(8) type(1)}, then its data or its configuration. */
final class EntryCodec {
  private static final int HEADER_BYTES = 17;
  private static final byte EMPTY = 1;
  private static final byte DATA = 2;
  private static final byte CONFIGURATION = 3;

  private EntryCodec() {}

  static ByteBuffer[] encode(long index, LogEntry entry) {
    ByteString body = entry.getData();
    byte type = body.isEmpty() ? EMPTY : DATA;
    if (entry.getVotersCount() > 0) {
      type = CONFIGURATION;
      List<String> voters = MemberNames.of(entry.getVotersList());
      Configuration.Builder stored = Configuration.newBuilder().addAllVoters(voters);
      if (entry.hasReplacement()) {
        stored.setReplacement(entry.getReplacement());
      }
      body = stored.build().toByteString();
    }
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putLong(index).putLong(entry.getTerm()).put(type).flip();
    return new ByteBuffer[] {header, body.asReadOnlyByteBuffer()};
  }

  static long index(ByteBuffer record) {
    return record.getLong(record.position());
  }

  /**
   * The entry's data is a view of the buffer. A log of release 0.1.0 may also name the former
   * voters in an entry. They differ by one member, so that the new ones' majority is enough.
   */
  static LogEntry decode(ByteBuffer in) {
    LogEntry.Builder entry = LogEntry.newBuilder();
    entry.setTerm(in.position(in.position() + Long.BYTES).getLong());
    boolean configuration = in.get() == CONFIGURATION;
    ByteString body = UnsafeByteOperations.unsafeWrap(in.slice());
    if (configuration) {
      Configuration stored = Protos.parse(Configuration.parser(), body);
      entry.addAllVoters(MemberNames.parse(stored.getVotersList()));
      if (stored.hasReplacement()) {
        entry.setReplacement(stored.getReplacement());
      }
    } else {
      entry.setData(body);
    }
    return entry.build();
  }
}
