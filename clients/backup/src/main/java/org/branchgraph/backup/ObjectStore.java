package org.branchgraph.backup;

import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.branchgraph.api.RepositoryAccess;
import org.jspecify.annotations.Nullable;

/** Named arrays of bytes, as in a folder or a bucket. Any thread may call it. */
public interface ObjectStore extends AutoCloseable {
  /** One object of a listing. */
  record Listed(String key, long bytes, Instant written) {}

  /** The object appears whole and durable, or not at all. */
  void put(String key, byte[] bytes);

  /** The failure for an object that is not there has a {@code NoSuchFileException} as its cause. */
  byte[] get(String key);

  /** No more than the object's first so many bytes. */
  byte[] start(String key, int bytes);

  /**
   * Throws unless the object is there, and whoever stored it could read what this process stores.
   */
  void requireOwn(String key);

  /** What lets another process use it as this one does. */
  RepositoryAccess access();

  /** All that lies under a prefix, which ends in a slash. */
  List<Listed> list(String prefix);

  /** One that is not there is no error. */
  void delete(String key);

  @Override
  void close();

  /** Uses nothing of this process's environment. */
  static ObjectStore with(RepositoryAccess access) {
    return access.getLocation().startsWith(S3Store.SCHEME)
        ? S3Store.with(access)
        : new FolderStore(Path.of(access.getLocation()));
  }

  /**
   * @param location a folder, or {@code s3://bucket/path}
   * @param endpoint that of an S3 server which is not Amazon's
   */
  static ObjectStore at(String location, @Nullable URI endpoint) {
    if (location.startsWith(S3Store.SCHEME)) {
      return S3Store.at(location, endpoint);
    } else if (endpoint != null) {
      throw new IllegalArgumentException("--endpoint goes with a repository at s3://bucket/path");
    } else if (location.startsWith("file://")) {
      return new FolderStore(Path.of(URI.create(location)));
    } else if (location.isEmpty() || location.contains("://")) {
      throw new IllegalArgumentException(
          "'" + location + "' is no repository; give a folder, or s3://bucket/path");
    }
    return new FolderStore(Path.of(location).toAbsolutePath());
  }
}
