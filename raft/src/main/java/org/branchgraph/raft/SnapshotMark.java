package org.branchgraph.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.protobuf.Message;
import java.util.Set;

/** A snapshot as the library sees it: a place in the log, and no files. The data is the store's. */
abstract class SnapshotMark extends SnapshotReader {
  private final SnapshotMeta meta;

  SnapshotMark(SnapshotMeta meta) {
    this.meta = meta;
  }

  @Override
  public SnapshotMeta load() {
    return meta;
  }

  @Override
  public String generateURIForCopy() {
    throw new UnsupportedOperationException();
  }

  @Override
  public String getPath() {
    return "";
  }

  @Override
  public Set<String> listFiles() {
    return Set.of();
  }

  @Override
  public Message getFileMeta(String file) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean init(Void options) {
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public void close() {}
}
