package org.branchgraph.files.parts;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.TreeMap;
import org.branchgraph.files.read.InputFile;

/** Tells whether two parts see the same bytes, if possible without reading each other's files. */
final class Copies {
  /** Two copies of so little can be written within one tick of the files' clock. */
  private static final long ALWAYS_READ_BYTES = 1 << 20;

  private Copies() {}

  /**
   * Equal on all machines that share the files. No program can set the time of a file's last
   * change, so a copy has another, even if it keeps the time of the last write.
   */
  static long identity(List<InputFile> files) {
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    try {
      for (InputFile file : files) {
        hasher.putUnencodedChars(
            new TreeMap<>(Files.readAttributes(file.path(), "unix:size,lastModifiedTime,ctime"))
                .toString());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return hasher.hash().asLong();
  }

  /** If not, only their checksums can tell. */
  static boolean areTheVeryFiles(List<InputFile> files, long identity) {
    return files.stream().mapToLong(file -> file.path().toFile().length()).sum() > ALWAYS_READ_BYTES
        && identity(files) == identity;
  }
}
