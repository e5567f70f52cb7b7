package org.branchgraph.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.branchgraph.core.cluster.recovery.SetAside;
import org.branchgraph.raft.wal.Disk;
import org.branchgraph.storage.RocksStore;
import org.jspecify.annotations.Nullable;

/** The {@code set-aside-*} folders of a node's {@link DataFolder}. */
record SetAsideFolders(DataFolder folder, RocksStore store) implements SetAside {
  private static final String HISTORY = "history";
  private static final Pattern NOTE = Pattern.compile("([0-9a-f]{16}) ([0-9]{1,18})\n");

  @Override
  public @Nullable History history() {
    return historyIn(folder.data());
  }

  @Override
  public void note(History history) {
    String text = HexFormat.of().toHexDigits(history.cluster()) + " " + history.revivals() + "\n";
    Path partial = folder.data().resolve(HISTORY + ".new");
    try {
      Files.writeString(partial, text, CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
      Files.move(partial, partial.resolveSibling(HISTORY), ATOMIC_MOVE);
      Disk.syncFolder(folder.data());
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  @Override
  public void keepStore(String reason) {
    try {
      Path kept = folder.newSetAside(reason);
      store.linkTo(kept.resolve(folder.store().getFileName()));
      Disk.syncFolder(kept);
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  @Override
  public void startAfresh(String reason) {
    try {
      folder.distrust(reason);
      Restart.now();
    } catch (Throwable e) {
      throw new IOError(e);
    }
  }

  /** Null if it cannot be read. */
  private static @Nullable History historyIn(Path data) {
    try {
      Matcher note = NOTE.matcher(new String(Files.readAllBytes(data.resolve(HISTORY)), UTF_8));
      return note.matches()
          ? new History(HexFormat.fromHexDigitsToLong(note.group(1)), Long.parseLong(note.group(2)))
          : null;
    } catch (IOException e) {
      return null;
    }
  }
}
