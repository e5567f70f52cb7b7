package org.branchgraph.raft;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.store.Store;
import org.branchgraph.transport.Transport;

/** A node's Raft groups. Only the signatures so far. */
public final class RaftReplication implements Replication, Closeable {
  /** What the node must act on. Called on any thread. */
  public interface Alarms {
    /** The disk is old, empty or corrupt: set the data aside, and rejoin without founding. */
    void outdated(String evidence);

    /** A disk failed or an invariant broke: halt. */
    void failed(Throwable cause);
  }

  public RaftReplication(Path folder, Transport transport, Store store, Alarms alarms)
      throws IOException {}

  @Override
  public ReplicatedLog open(int group, Member self, Lane lane, StateMachine machine) {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public void close() {}
}
