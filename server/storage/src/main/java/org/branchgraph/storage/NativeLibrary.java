package org.branchgraph.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.util.Native;
import com.github.luben.zstd.util.ZstdVersion;
import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/**
 * Loads RocksDB and Zstandard from a folder of our choice. Left alone, each unpacks a private copy
 * at each start, which a killed process leaves behind and which no other process can share.
 */
public final class NativeLibrary {
  private NativeLibrary() {}

  /**
   * Unpacks the libraries unless they are there already. Several processes may share the folder.
   */
  public static void load(Path cache) throws IOException {
    Path rocksDb =
        unpack(
            RocksDB.class.getResource("/" + Environment.getJniLibraryFileName("rocksdb")),
            cache,
            Environment.getJniLibraryFileName("rocksdbjni"));
    RocksDB.loadLibrary(List.of(String.valueOf(rocksDb.getParent())));
    String name = "libzstd-jni-" + ZstdVersion.VERSION + ".so";
    URL zstd = Native.class.getResource("/linux/" + System.getProperty("os.arch") + "/" + name);
    System.setProperty("ZstdNativePath", unpack(zstd, cache, name).toString());
    Native.load();
  }

  private static Path unpack(@Nullable URL packed, Path cache, String name) throws IOException {
    if (packed == null || !(packed.openConnection() instanceof JarURLConnection jar)) {
      throw new IOException(
          "this build has no " + name + " for this platform; use Linux on x86-64");
    }
    Path dir = cache.toAbsolutePath().resolve(Long.toHexString(jar.getJarEntry().getCrc()));
    Path library = dir.resolve(name);
    if (!Files.exists(library)) {
      Path partial = Files.createTempFile(Files.createDirectories(dir), "unpacking", null);
      try (InputStream in = jar.getInputStream();
          FileChannel out = FileChannel.open(partial, WRITE)) {
        in.transferTo(Channels.newOutputStream(out));
        out.force(true);
      }
      Files.move(partial, library, ATOMIC_MOVE);
    }
    return library;
  }
}
