package org.branchgraph.cli.sync;

import java.net.URI;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Function;
import org.branchgraph.backup.Backup;
import org.branchgraph.backup.ObjectStore;
import org.branchgraph.backup.Repository;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.common.UsageException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code @Mixin} of commands that use a repository of backups. */
final class RepositoryOptions {
  @Option(
      names = "--repo",
      paramLabel = "URL",
      description = "A folder, or s3://bucket/path with AWS's usual variables.")
  private @Nullable String location;

  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      description = "An S3 server other than Amazon's, such as https://s3.example.org.")
  private @Nullable URI endpoint;

  boolean isGiven() {
    return location != null || endpoint != null;
  }

  <T> T use(Function<Repository, T> work) {
    if (location == null) {
      throw new UsageException("name the repository with --repo");
    }
    try (ObjectStore store = ObjectStore.at(location, endpoint)) {
      return work.apply(new Repository(store, Transfer.workers(), InstantSource.system()));
    }
  }

  static List<Backup> requireBackups(Repository repository) {
    List<Backup> backups = repository.listWithBroken();
    if (backups.isEmpty()) {
      throw new Failure(repository.store() + " holds no whole backup; check the path");
    }
    return backups;
  }
}
