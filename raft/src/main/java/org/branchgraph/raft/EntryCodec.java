package org.branchgraph.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.branchgraph.core.net.Protos;

/** An entry on disk: {@code index(8) term(8) type(1)}, then its data or its configuration. */
final class EntryCodec {
  private static final int HEADER_BYTES = 17;

  private EntryCodec() {}

  static ByteBuffer[] encode(LogEntry entry) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putLong(entry.getId().getIndex()).putLong(entry.getId().getTerm());
    header.put((byte) entry.getType().getNumber()).flip();
    return new ByteBuffer[] {header, isConfiguration(entry) ? peersOf(entry) : entry.getData()};
  }

  /** The entry's data is a view of the buffer. */
  static LogEntry decode(ByteBuffer in) {
    LogEntry entry = new LogEntry();
    entry.setId(new LogId(in.getLong(), in.getLong()));
    entry.setType(EntryType.forNumber(in.get()));
    if (!isConfiguration(entry)) {
      entry.setData(in.slice());
      return entry;
    }
    EntryMeta peers =
        Protos.parse(EntryMeta.getDefaultInstance().getParserForType(), ByteString.copyFrom(in));
    entry.setPeers(PeerIds.parse(peers.getPeersList()));
    if (peers.getOldPeersCount() > 0) {
      entry.setOldPeers(PeerIds.parse(peers.getOldPeersList()));
    }
    return entry;
  }

  static boolean isConfiguration(LogEntry entry) {
    return entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION;
  }

  private static ByteBuffer peersOf(LogEntry entry) {
    EntryMeta.Builder peers =
        EntryMeta.newBuilder()
            .setTerm(entry.getId().getTerm())
            .setType(entry.getType())
            .addAllPeers(PeerIds.names(entry.getPeers()));
    if (entry.getOldPeers() != null) {
      peers.addAllOldPeers(PeerIds.names(entry.getOldPeers()));
    }
    return ByteBuffer.wrap(peers.build().toByteArray());
  }
}
