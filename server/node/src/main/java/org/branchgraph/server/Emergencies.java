package org.branchgraph.server;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.branchgraph.raft.DamagedLogException;
import org.branchgraph.raft.RaftReplication;
import org.branchgraph.storage.Damage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node does when it can no longer trust itself. It never goes on: the other replicas cover
 * for a node that is gone, but not for one that is wrong.
 */
final class Emergencies implements RaftReplication.Alarms {
  private static final Logger LOG = LoggerFactory.getLogger(Emergencies.class);

  /** EX_SOFTWARE of sysexits.h. */
  private static final int HALTED = 70;

  private final DataFolder folder;

  Emergencies(DataFolder folder) {
    this.folder = folder;
  }

  static boolean isDamage(Throwable error) {
    return Throwables.getCausalChain(error).stream()
        .anyMatch(cause -> cause instanceof DamagedLogException || Damage.is(cause));
  }

  /** A file that could not be created is missing too, and that is no damage. */
  boolean isUnreadableLogFile(Throwable error) {
    if (!(Throwables.getRootCause(error) instanceof FileSystemException e) || e.getFile() == null) {
      return false;
    }
    Path file = Path.of(e.getFile());
    return file.startsWith(folder.log())
        && !Files.notExists(file)
        && !Files.isDirectory(file)
        && Damage.isUnreadable(file);
  }

  @Override
  public synchronized void outdated(String evidence) {
    restart("Setting this node's data aside, to refill from its peers", evidence, folder::distrust);
  }

  /** If repairing it is what failed, nothing of the store can be trusted. */
  synchronized void storeDamaged(String evidence) {
    if (folder.isStoreSuspect()) {
      outdated(evidence);
    }
    restart("Restarting to repair the store", evidence, folder::suspectStore);
  }

  /** The next start finds the generation changed, and doubts the folder. */
  synchronized void resumedFromSnapshot() {
    try {
      LOG.warn("Restarting, since this machine was loaded from a snapshot");
      Restart.now();
    } catch (Throwable e) {
      halt("Could not restart; start the node again", e);
    }
  }

  /** Leaves word for the next start. */
  private interface Note {
    void write(String evidence) throws IOException;
  }

  private void restart(String purpose, String evidence, Note note) {
    if (folder.holdsOnlyCopy()) {
      halt("The only copy of the data is damaged; restore a backup", new Error(evidence));
    }
    try {
      LOG.warn("{}: {}", purpose, evidence);
      note.write(evidence);
      Restart.now();
    } catch (Throwable e) {
      halt("Could not start afresh; start the node again", e);
    }
  }

  @Override
  public void failed(Throwable cause) {
    if (Throwables.getCausalChain(cause).stream().anyMatch(Damage::is)) {
      storeDamaged(String.valueOf(Throwables.getRootCause(cause).getMessage()));
    } else if (isDamage(cause) || isUnreadableLogFile(cause)) {
      outdated(Throwables.getRootCause(cause).toString());
    }
    halt("Halting after a disk error or a broken invariant; mend the cause and start again", cause);
  }

  private synchronized void halt(String message, Throwable cause) {
    try {
      LOG.error(message, cause);
    } finally {
      Runtime.getRuntime().halt(HALTED);
    }
  }
}
