package org.branchgraph.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/**
 * Loads RocksDB's native library from a folder of our choice. Left alone, RocksDB unpacks a private
 * copy at each start, which a killed process leaves behind and which no other process can share.
 */
public final class NativeLibrary {
  private NativeLibrary() {}

  /** Unpacks the library unless it is there already. Several processes may share the folder. */
  public static void load(Path cache) throws IOException {
    URL packed = RocksDB.class.getResource("/" + Environment.getJniLibraryFileName("rocksdb"));
    if (packed == null || !(packed.openConnection() instanceof JarURLConnection jar)) {
      throw new IOException("this build has no RocksDB for this platform; use Linux on x86-64");
    }
    Path dir = cache.toAbsolutePath().resolve(Long.toHexString(jar.getJarEntry().getCrc()));
    Path library = dir.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
    if (!Files.exists(library)) {
      Path partial = Files.createTempFile(Files.createDirectories(dir), "unpacking", null);
      try (InputStream in = jar.getInputStream();
          FileChannel out = FileChannel.open(partial, WRITE)) {
        in.transferTo(Channels.newOutputStream(out));
        out.force(true);
      }
      Files.move(partial, library, ATOMIC_MOVE);
    }
    RocksDB.loadLibrary(List.of(dir.toString()));
  }
}
