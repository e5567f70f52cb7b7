package org.branchgraph.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.branchgraph.api.TextFiles;
import org.branchgraph.raft.wal.Disk;
import org.branchgraph.transport.Certificates;

/** A cluster's authority, and while that is being replaced, the next or the former one. */
public final class Authorities {
  /** In this order. Nodes and clients that are one step apart still trust each other. */
  public enum Step {
    /** Makes a second authority, and trusts both. */
    ADD,
    /** Lets the new one sign. */
    SWITCH,
    /** Trusts the new one alone. */
    DROP
  }

  private final Path dir;
  private final Path current;
  private final Path next;
  private final Path former;

  Authorities(Path dir) {
    this.dir = dir;
    current = dir.resolve("authority");
    next = dir.resolve("authority-next");
    former = dir.resolve("authority-former");
  }

  Path signing() {
    return current;
  }

  /** The certificates of all of them, in PEM. */
  String trusted() throws IOException {
    StringBuilder pem = new StringBuilder();
    for (Path authority : List.of(current, next, former)) {
      if (Files.exists(authority)) {
        pem.append(TextFiles.read(authority.resolve(Certificates.AUTHORITY)));
      }
    }
    return pem.toString();
  }

  /** A step that was interrupted, or is done, may be taken again. */
  void take(Step step) throws IOException {
    if (!Files.exists(current) && !(step == Step.SWITCH && Files.exists(next))) {
      throw new IOException(dir + " has no authority; give --dir the folder that `certs` made");
    }
    switch (step) {
      case ADD -> add();
      case SWITCH -> promote();
      case DROP -> drop();
    }
    Disk.syncFolder(dir);
  }

  private void add() throws IOException {
    if (Files.exists(former)) {
      throw new IOException("a replacement is under way, and its next step is `drop`");
    } else if (!Files.exists(next)) {
      Path draft = Files.createTempDirectory(dir, ".new");
      Certificates.createAuthority(draft);
      Files.move(draft, next, ATOMIC_MOVE);
    }
  }

  private void promote() throws IOException {
    if (Files.exists(next)) {
      if (Files.exists(current)) {
        Files.move(current, former, ATOMIC_MOVE);
      }
      Files.move(next, current, ATOMIC_MOVE);
    } else if (!Files.exists(former)) {
      throw new IOException("there is no new authority to switch to; the first step is `add`");
    }
  }

  private void drop() throws IOException {
    if (Files.exists(next)) {
      throw new IOException("the old authority still signs; the next step is `switch`");
    } else if (Files.exists(former)) {
      Path dropped = Files.createTempDirectory(dir, ".old");
      MoreFiles.deleteRecursively(Files.move(former, dropped, ATOMIC_MOVE));
    }
  }
}
