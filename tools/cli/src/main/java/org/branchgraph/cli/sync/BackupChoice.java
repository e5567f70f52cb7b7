package org.branchgraph.cli.sync;

import com.google.common.primitives.Longs;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.branchgraph.backup.Backup;
import org.branchgraph.backup.Repository;
import org.branchgraph.cli.common.Failure;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code @Mixin} that picks one of a repository's backups. */
final class BackupChoice {
  @Option(
      names = "--at",
      paramLabel = "WHEN",
      description =
          "With --repo: the last backup up to this stamp, or ISO 8601 time with a zone."
              + " With --branch, also a tag. Default: the last.")
  private @Nullable String when;

  boolean isGiven() {
    return when != null;
  }

  /** A tag is looked for in the last backup. */
  @Nullable String tag() {
    return limit() == null ? when : null;
  }

  /** One that may be a drill's is taken only by its own stamp. */
  Backup in(Repository repository) {
    Backup chosen = among(RepositoryOptions.requireBackups(repository));
    Optional<Backup> rival = repository.rivalOf(chosen);
    if (rival.isPresent() && !isNamed(chosen)) {
      throw new Failure(
          ("backup %s may be a drill's, since the cluster that made backup %s, or an heir of it, went on running beside its own;"
                  + " name one of these stamps with --at")
              .formatted(chosen.stamp(), rival.get().stamp()));
    }
    return chosen;
  }

  private boolean isNamed(Backup backup) {
    return Long.toString(backup.stamp()).equals(when);
  }

  private Backup among(List<Backup> oldestFirst) {
    Predicate<Backup> limit = limit();
    Backup first = oldestFirst.getFirst();
    // Stamps can go back between chains, and every backup must be within reach of its own.
    Stream<Backup> named = oldestFirst.stream().filter(this::isNamed);
    return Stream.concat(named, oldestFirst.reversed().stream())
        .filter(backup -> limit == null || limit.test(backup))
        .findFirst()
        .orElseThrow(
            () ->
                new Failure(
                    "no backup is as old as %s; the first has stamp %s, from %s"
                        .formatted(when, first.stamp(), first.time())));
  }

  private @Nullable Predicate<Backup> limit() {
    if (when == null) {
      return null;
    } else if (Longs.tryParse(when) instanceof Long stamp) {
      return backup -> backup.stamp() <= stamp;
    }
    try {
      Instant time = OffsetDateTime.parse(when).toInstant();
      return backup -> !backup.time().isAfter(time);
    } catch (DateTimeParseException tag) {
      return null;
    }
  }
}
